# W13: "healthy", with two copies, beside an empty end that could not write

## How it showed

A tester of operations replaced either end with an empty folder on a full disk. The other said *ok*, with two copies, for as long as that lasted.

## Cause

The new process is heard, but ends the old session only once it has synced a ballot. Until then the other end judged by the dead one's last words.

## Fix

An end reports one copy whenever the last status that it has heard is not of its session. The next one that is ends that, so a replay leaves no warning standing.

## Test

`no_end_reports_two_copies_beside_an_empty_one_that_cannot_write` in `recovery/standbys.rs`, which failed without the fix. The tester's cases pass.

## Cost

`one_copy` shows a little earlier at a restart of the far end, and on and off while a second sender is heard that has not stopped.

**Attacked.** The tester's four cases pass, and no warning stayed after a second sender or receiver had come and gone (24 times). But at c5cdbcb a displaced sender that had stopped, and was left running, made the receiver warn of one copy about half of the time for as long as it ran. [That is mended](n17-old-sender-fences-the-only-copy.md).
