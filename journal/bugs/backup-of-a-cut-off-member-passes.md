# The backup of a member that was cut off passed for whole

**Found by** an independent test of the runbooks.

## How it showed

The member had 10 of 1,000 saved messages, and `scree backup` said "whole" and exited with 0. A nightly job would have passed for as long as the fault lasted.

## Cause

The command read only the folder, which cannot show how far the group has gone.

## Fix

It first asks the member, which answers once it has a leader and counts as current. Without an answer in 15 s, the copy is taken and the command fails.
The admin address would have needed a client's certificate on each machine, and a file would not show a frozen process or a failed disk.
So the member listens on an abstract socket that is named after its data folder (`crates/node/src/in_touch.rs`).

## Test

`the_backup_of_a_member_that_has_lost_touch_fails_and_can_be_restored` in `crates/scree/tests/plain/backups.rs`.

## Cost

The backup passes as before where nobody listens: at a member that is stopped, runs 0.6.0, or is in another network namespace than the command. A whole group may be
stopped for its backup, and the folder cannot tell that from one member's crash. `--verify` judges only the files, so it passes such a backup too.
