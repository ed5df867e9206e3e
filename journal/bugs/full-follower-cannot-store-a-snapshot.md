# A follower on a small disk stayed full for good

**Found by** an independent test of the groups, as a lead, and by one of the core, on disks that the guide had sized.

**How it showed.** Its disk filled between two snapshots, as when it caught up. The leader let all those messages go, but the follower pruned none and never came back.

**Cause.** It prunes only up to its stored snapshot. The next one covered batches that had found no room, and waited for every write before it.
And up to 64 MiB of batches gathered behind the failure, which counted only once all had found room.

**Fix.** A follower's snapshot goes no further than its own disk, and waits only for its own batches and for cuts. Each write that succeeds counts, although a later one fails.

**Test.** `a_follower_whose_disk_fills_between_two_snapshots_prunes_and_catches_up` in `testing/trial/tests/groups/storage/upkeep.rs`.

**Cost.** No write is much longer than a segment, so with small segments a catch-up takes more syncs.
