# The status gave out a lower bound as the way back, so commands were repeated

**Found by** an independent test of the runbooks. It came with [the fix that names the way back](rollback-runbook-skips-commands.md).

## How it showed

After a second overrule, the status sent a gateway back to where the first had been, although no message was lost. After one rollback and 25 starts
of the sender since the backup, it sent the gateway back to position 0. An operator who did so had all those commands carried out again.

## Cause

A rollback's first position errs low: it covers all earlier rollbacks unless the receiver's anchor is current, and is 1 once the ancestry has run out. That is right
for a refusal, but it was also given as an instruction. So was a name's last confirmation, where no bound was known.

## Fix

The bound is exact only if the log had nothing from there on, which the name's record now notes in a flag. Only then do the status, the reset and the refusal
name it as the place. Otherwise the log has kept messages that a store may or may not have had, and its own marks decide: each is checked against the hash chain.

The refusals are as they were. A start beyond the bound still takes `scree confirm`, since a mark that was copied from the new history looks like the store's own.

A tighter bound would not have been enough. Where a backup of an abandoned history comes back, a gateway that stayed on that history is right beyond the point of parting.

## Test

`where_the_way_back_is_not_known_the_stores_own_marks_decide` in `crates/scree/tests/plain/rollbacks.rs`.

## Cost

A store that keeps only its last mark, and whose mark is gone, is left with the bound or with the plant's own record. The status's `rolled_back` still errs low.
