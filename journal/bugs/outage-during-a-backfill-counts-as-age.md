# An outage during a backfill counted as age

**Found by** an independent test of the core.

**How it showed.** The mesh failed for `keep_seconds` while a new disk still lacked 5,000 unread messages. Afterwards they were no longer kept.

**Cause.** The receiver served what it had, and so aged. It pruned a live file beyond its hole, which raised both low watermarks over the hole.

**Fix.** While it lacks what only the sender can give, it ages only as long as the sender's [questions](../ageing-by-attendance.md) keep coming.
Pausing for every backfill was rejected: a reader that waits at a hole is served then, and a full disk needs the ageing.

**Test.** `what_waits_for_a_backfill_does_not_age_while_the_sender_is_out_of_reach` in `recovery/pruning.rs`.

**Cost.** None.

An independent test of that fix lost messages on a path that passed only small packets, so the questions came and no backfill did. Ages now go by the arrival of backfills, at both ends, and by the questions only while the disk is full
(`nor_does_it_while_the_sender_answers_and_no_backfill_gets_through`). A line on which one backfill takes longer than the gap between questions slows the ageing.
