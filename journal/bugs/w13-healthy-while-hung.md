# W13: "healthy" with a hung thread, a hung disk or a window of 0

**Found by** the review of 96a3072.

## How it showed

An idle endpoint whose mesh thread hung said OK. So did a receiver whose disk had hung for 12 s, and a sender whose window of 0 could take
no message.

## Cause

The findings went by a survey of any age. Only the sender looked at its disk, and only through its window. Nothing checked the window's
settings.

## Fix

A sample is taken only once the threads for the stream, the clients and the mesh have each answered, and one that is older than 3 s gives
`stuck`. The driver notes when each disk job went out: a commit older than 3 s gives `disk_hangs` at either end, and a chore older than 30 s
gives `upkeep_hangs`. A config with a window of 0 is refused.

## Test

In `tests/test_watching.py`, `test_an_idle_endpoint_is_not_healthy_while_one_of_its_threads_hangs` and
`test_the_receiver_names_its_own_disk_when_that_hangs`. In `crates/scree/tests/plain`, `status::a_window_that_takes_nothing_is_refused`.

## Cost

Two new reasons, `stuck` and `upkeep_hangs`. `/livez` and `/readyz` now fail after 10 s without an answer from any of the three threads.
Speed was not measured.

**Attacked.** The scripts pass. Hanging single threads and system calls found [four more such states](w13-healthy-while-idle.md).
