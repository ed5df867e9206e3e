# A reader without a mark skipped messages after a rollback

**Found by** an independent test of the operator's procedures.

## How it showed

After an overruled rollback, a reader that resumed without a mark was refused. Once the sender had pruned it was served, and never saw ten
new messages.

## Cause

The refusal ended at the receiver's low watermark. The sender's pruning raises that past files which the receiver still serves.

## Fix

The refusal holds for as long as the position is served. The low watermark no longer stands for what is held.

## Test

`a_reader_needs_a_mark_for_as_long_as_the_reused_positions_are_served` in `recovery/overrules.rs`.

## Cost

None. The finder's case waited for a status without findings, and the refusal of its own reader is now one. Its port allows that finding alone.
