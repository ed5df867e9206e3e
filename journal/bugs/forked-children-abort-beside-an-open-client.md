# Children aborted if they were forked beside a client of a group

**Found by** an independent test of the clients.

## How it showed

One child in five to fifteen died in an assertion of grpcio. With a single endpoint none did.

## Cause

Each member is watched by a thread that waits inside grpcio. The assertions are about its poller's list of waiting
threads, which the child inherits.

## Fix

Those threads are ended before each fork, and begin again in the parent. All 150 children then worked. A program with
many clients still has several threads in there, one or two for each, and only grpcio can mend that.

## Test

`test_no_thread_listens_to_a_group_during_a_fork_and_all_do_afterwards` in `tests/test_forks.py`.

## Cost

Each fork dials the members anew.
