# A vouch at a sender group deleted the only copy

**Found by** an independent test of storage.

## How it showed

A follower had unproven files that the receiver lacked. `scree vouch` exited with 0, the follower pruned them, and 490 messages were lost. Putting the missing files back did the same. A first vouch could also be refused for files that had just been pruned.

## Cause

A follower pruned all below its leader's low watermark, and the leader denied all below that without asking its peers.

## Fix

With each stock the leader tells its followers what the receiver lacks and was not given, and they spare those files. Until it has, they spare what was unproven or below the low watermark at their start. The leader fetches such positions from a peer even below its low watermark. The vouch goes by the extents that are still in use.

Holding the low watermark instead would have stopped all pruning until an operator acted, and would not have saved files that are put back later.

## Test

`the_receiver_gets_it_then_although_the_senders_have_pruned_past_it` and `so_it_does_if_the_missing_files_are_put_back_instead` in `groups/storage/unproven.rs`.

## Cost

The stock has a second blob, which members of 0.6.0 ignore. They have the bug until they are upgraded. A follower may keep a file or two beyond its limits from its start until the receiver has answered.
