# Readers with heartbeats died at a receiver that was yet to be upgraded

**Found by** an independent test of the clients.

## How it showed

They ended with `UNIMPLEMENTED`.

## Cause

It lacks `Poll`.

## Fix

They read on, and get no heartbeats until it is upgraded.

## Test

`test_a_receiver_without_poll_ends_no_reader` in `tests/test_obstacles.py`.
