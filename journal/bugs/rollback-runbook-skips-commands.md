# The rollback's runbook made a gateway skip commands, and a refused gateway did not show

**Found by** an independent test of the manual.

## How it showed

After a rollback to position 100 and 40 new commands, the status said "claimed position 200, beyond the end, which was 140". Set back to 140 and reset, the gateway
skipped all 40, and the status was 0. A gateway that was refused after a lost site, or had no mark, showed in neither the status nor the alerts.

## Cause

The warning named the end at the time of the claim. The receiver did not keep how far a rollback had reached for a name, and any true mark of the new history passed.
The status knew only of false claims.

## Fix

A rollback leaves its first position in each name's record, in the field for fenced positions. The receiver's status and the reset's answer name the position before it, with its mark.
Until the name has begun there or earlier, or an operator has confirmed beyond it, a later start is refused, and so is a confirmation that only cites the program's store.

The status lists each name whose last reader was turned away, while the cause holds. It also lists a name that has had a gateway and whose next would be refused, so a restart hides nothing.

An independent test lifted the first bound in two ways: a pipeline's opening confirmation passed for an operator's, and a look under the name cleared it for the gateways too. It also hid the refusal by a restart.
So a confirmation beyond the bound now has to be `on_purpose`, a read without a lease frees only its like, and the refusal is in the record.

## Test

`the_status_and_the_reset_name_the_way_back_and_no_reader_begins_beyond_it` and the next, in `crates/scree/tests/plain/rollbacks.rs`, and `lose_holder_and_disks` in `gateways.rs`.

## Cost

If a rollback's reach is unknown, a gateway whose store is right needs a `scree confirm`. After a lost site, the status warns until a gateway has begun or the name is reset.

A later test found that an `--exec` reader without a lease was refused its own unconfirmed mark after it had rightly begun before the rollback. It had confirmed that mark as a gateway does.
It was then served. That refusal is back, since [a look freed a pipeline](look-frees-a-pipeline.md) in the same way.
