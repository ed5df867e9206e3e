# S4, sequel: read errors that passed, and a kill, left both copies of a small file zeroed

**Found by** the check of the promises.

## How it showed

One end's reads failed for a while, and it was killed. It then never started, for "both copies of checkpoint are damaged", although no byte of its disk was bad. The remedy that it named would have lost messages that only this disk had.

## Cause

A file with a bad sector was moved onto good ones by a copy, with zeros for what could not be read. Both copies of a register were moved before either was written again. The list of exclusions had the same fault, without a kill.

## Fix

A register's copy is replaced by its known value, in one step. A copy of the exclusions takes each bad sector from the other, and is left as it is if that cannot be read either.

## Test

`read_errors_that_pass_and_a_kill_at_any_step...` and `read_errors_that_pass_during_a_start_leave_an_archive` in `crates/log/tests/sectors.rs`. Both failed without the fix.

## Cost

None.

**Attacked.** The first case passes at either end. So did 400 killed starts with failing reads and opens on the only copy, and three storms with such errors. No register was spoilt, though a start whose reads fail still advises to empty the folder.
If one copy of the exclusions is gone, reads that fail in a start still cut the other for good: what the missing copy cannot give is taken for the file's end.
That is mended: the start now fails and changes nothing, which the second test demands too. The advice now names failing reads first.

**Attacked.** After that change, the first case passes again, and so do those of the last copy of the exclusions and of exclusions that go back. The change was read, and no new fault was tried on it.
