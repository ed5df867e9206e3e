# A lease outlasted a suspend

**Found by** an independent test that followed a review's leads.

## How it showed

A Python gateway whose clock stood still for 6 s, as in a suspend, woke and got 90 commands that the standby had confirmed.

## Cause

`Instant` is `CLOCK_MONOTONIC`, which does not count a suspend.

## Fix

`BootTime` is `CLOCK_BOOTTIME`. It times leases, `--time-limit`, and the ages of heartbeats at both the client and the receiver. The guard of `scree read` goes by both that and the wall clock, where it had only the latter.

## Test

`test_a_lease_runs_out_in_a_suspend`, `test_and_so_does_the_time_limit`, `test_and_a_heartbeat_that_waits_for_its_program`, `test_a_wall_clock_that_is_set_back...`, `test_the_receiver_counts_its_own_suspend...` in `tests/test_leases.py`. They failed without the fix. They play the suspend with a preloaded clock. A real one was not tried.

## Cost

`Reader::leased_until` gives a `BootTime`.
