# Many readers' confirmations outgrew a member's reserve

**Found by** an independent test of the core.

**How it showed.** With hundreds of named readers the file `raft` grew by more than the reserve of a full disk, where only confirmations make room.

**Cause.** Each confirmation is a note with all readers' records. All notes since the snapshot are in that file, and only time and batches made a snapshot due.
Once a write of the file had failed, the snapshot that would shorten it waited behind that write.

**Fix.** 64 KiB of notes make a snapshot due, and it [waits for no failing write that it does not need](full-follower-cannot-store-a-snapshot.md).

**Test.** `six_hundred_readers_confirm_within_the_reserve_of_full_disks` in `testing/trial/tests/groups/storage/upkeep.rs`.

**Cost.** More snapshots, in place of ever longer writes of `raft`. Each 4 MiB of producers' names adds 64 KiB to that bound.
