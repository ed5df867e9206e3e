# `send` used up its input although it could not connect

**Found by** an independent test of the clients.

## How it showed

`until scree send; do sleep 1; done < commands`, begun while the sender was down, ended with 0 and had saved nothing.

## Cause

[The fix for late deadlines](valid-for-starts-only-after-the-outage.md) read ahead from the start, before there was a
name to resume.

## Fix

Nothing is read before the sender has answered. Until then the command notes every 10 ms how many bytes wait, and dates
each line by that.

## Test

`test_a_send_that_has_had_no_answer_leaves_its_input` in `tests/test_obstacles.py`.

## Cost

Meanwhile a writer blocks once its pipe is full, and later lines count from when they get in.
