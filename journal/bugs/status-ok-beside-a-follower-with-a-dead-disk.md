# A follower with a dead disk, or far behind, counted as a spare

**Found by** an independent test of the groups.

## How it showed

On a quiet stream the status said "1 more of 3 may fail" while a follower reported `storage_failed`. It said the same of one that was 17,555 messages behind. Maintenance on the other follower then stopped the end.

## Cause

Nobody passed on a follower's findings, and the margin counted every member that answered.

## Fix

Each member's profile carries its findings, which the leader quotes as `member_unwell`. One that lacks what was committed seconds ago is `member_behind`. The margin counts neither a failing disk nor a laggard. The disk probe now reads too, and takes any error for a fault unless it is known to be none.

A test of that fix filled an idle follower's disk, and still got 0 (`full-follower-counts-as-a-spare`). That is now `disk_full`.

## Test

`test_an_idle_follower_with_a_dead_disk_is_no_spare` in `tests/test_verdicts.py`, and `a_member_that_answers_but_falls_behind_is_no_spare` in `crates/scree/tests/plain/verdicts.rs`.
