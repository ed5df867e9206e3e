# Heartbeats dried up behind a backlog, and put off the time limit

**Found by** an independent test of the clients.

## How it showed

A program with a backlog got 128 heartbeats and then none, which means that the receiver is away. A program that hung between two commands was killed 32 s late.

## Cause

The loop never yields while lines wait, so it spent Tokio's budget of 128 polls. And an unread heartbeat filled the batch, so no message was fetched and the limit never began to run.

## Fix

`take_heartbeat` is outside the budget. In [the ledger](../the-ledger.md), heartbeats count for nothing but room in the pipe. They also go on while a command is in hand.

## Test

`test_heartbeats_go_on_behind_a_backlog`, `test_an_unread_heartbeat_does_not_keep_the_time_limit_from_running` in `tests/test_leases.py`. They failed without the fix. The simulation plays each seed with and without heartbeats, and demands the same commands and kills at the same times.

## Cost

None.
