# W13: four more ways to be "healthy" while something hangs

**Found by** somebody who tried to break an earlier fix.

## How it showed

An idle endpoint said OK while its disk hung or failed every sync. A receiver said OK while its readers hung on the disk. gRPC's health stayed
`SERVING` while the thread that watches was hung, as a hanging `statvfs` would leave it. And the sender said OK with one of its two threads for
clients stopped.

## Cause

Nothing asked anything of an idle disk, and only the stream's own jobs were timed. gRPC's health was a flag that the watching thread set. Either
thread for clients could answer for both.

## Fix

A thread of its own syncs one byte in a nameless file every 2 s, and reads the free space (`watch/probe.rs`). Reads for clients are timed. gRPC's
health is worked out from the last sample and its age when it is asked for. No sample is taken while a thread for clients has been at work for 20 s
without a report. One that a debugger stops while it is idle holds no call, and is not always noticed.

## Test

The last three of `tests/test_watching.py`, which fail on 96a3072, and the test in `watch/workers.rs`, which covers only the new check itself.

## Cost

One more thread, and one sync every 2 s, so the disk never sleeps. A `Watch` of gRPC's health learns of a change up to a second later. Speed was
not measured.

**Attacked.** By reading, and by stopping the thread for news at 720 random moments, at none of which the status hung. Nothing was found.
