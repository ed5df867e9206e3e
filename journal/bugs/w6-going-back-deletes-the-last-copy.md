# W6: going back to the first sender deleted the last copy of saved messages

**Found by** a tester of operations.

## How it showed

A sender was killed under load. A standby on an empty folder took over, and so called the first one's last batches saved. The receiver's disk went before the standby was refilled.
The operator went back to the first machine, as the guide says. It refilled most of the loss, and deleted its own tail: 15,196 saved messages were then on no disk.
So it went with a sender that had started once without its data disk.

## Cause

A sender that adopts the receiver's checkpoint cut all after its own saved mark, unless that led to the receiver's. It counted on the receiver to give those positions back.

## Fix

The checkpoint's seams say which life wrote each position, and a life writes one chain. So the sender keeps its batches as far as the same life wrote them in both, and ties them (`History::last_shared_with`).
Beyond damage in its own log it cannot tell whose they are. Those stay on the disk, hidden, until a refill of the batch after them ties them. The receiver asks for them again in the next session.

## Test

`a_sender_that_comes_back_keeps_the_last_copy_of_what_its_successor_has_saved` in `recovery/standbys.rs` failed without the fix. It also has a dead branch behind those batches, which must go.
`so_it_does_beyond_damage_in_its_own_log` failed with only the first part. The finder's two cases pass.

## Cost

The second part counted on the ties, and so brought [their bug](w2-late-ties.md) to the sender, which is mended. Dead batches beyond damage take room until they are pruned. True ones there stay hidden, and count as lost, if the successor's first batch is lost too.

**Attacked.** At 0c11043, with real processes, the finder's cases pass. In 37 plays the first sender came back with a dead branch, a damaged batch, kills around the adoption or a small `keep_bytes`. No dead message was read, and an undamaged folder gave back all that it had.
Both stated costs showed: beyond damage, readers got `DATA_LOSS` until the next session, though those batches were not pruned meanwhile. Three storms of 238 steps with backups and standbys held.

**Sequel.** A folder of format 2 has no seams, and so was still cut. [Now it is not](../old-files.md), and what a refill ties is asked for in the same session.
