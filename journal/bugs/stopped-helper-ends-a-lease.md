# A stopped helper gave a command to two gateways

**Found by** an independent attack on [the ledger](../the-ledger.md), which had brought it.

## How it showed

A healthy program was at work while a helper of its was paused, or while it ran under `strace`. The read stood down, and the standby began the same command.

## Cause

One look at any process that had the pipe open decided. That was so before, but only while a further message waited, and the ledger asked it for every slow command.

## Fix

With a line in hand, all that the program has started must be stopped or merely wait for what is, and must not have run between two looks. With none in hand, the program alone counts.

## Test

`test_a_command_makes_way_only_if_all_that_could_work_on_it_is_stopped` in `tests/test_leases.py`. The cases of the paused helper and of the stopped parent failed without the fix.

## Cost

A program that is stopped in mid-command, and has a helper that runs, keeps its lease as a hung one does, until `--time-limit`.
