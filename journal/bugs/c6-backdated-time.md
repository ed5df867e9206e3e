# C6, sequel: a test of the time for parity failed now and then

**Found by** the author of [the fix for a link that loses a fifth](g9-a-fifth-lost.md).

## How it showed

`the_time_that_mending_takes_is_bounded...` failed three times on crowded cores, with a turn that was not over.

## Cause

Time from before a visit was charged by setting the thread's last reading back, which stops at zero. The test's thread has had about 50 ms, as much as a turn gets after a pause. A node is affected only in its first moments.

## Fix

That time is kept apart until the next charge (`net/src/turns.rs`).

## Test

`time_from_before_a_visit_is_charged_although_the_thread_has_had_less`, which does not depend on timing.

## Cost

None.
