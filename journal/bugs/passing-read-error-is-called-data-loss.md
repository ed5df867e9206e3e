# A passing read error was told as a loss

**Found by** an independent test of the disks.

## How it showed

After 1.5 s of EIO at the receiver, readers got `DATA_LOSS` for intact messages that the sender had pruned.

## Cause

The log's index noted a read error like a bad checksum, and the far end's first denial made that a loss.

## Fix

The index keeps the two apart. Nothing is lost while a disk that may have it gives read errors, also if those have hidden the
end of a file from the start, or have broken off a walk down the hash chain. Readers get `UNAVAILABLE`, and the status
says `data_unreadable`.

## Test

`read_errors_that_pass_are_no_loss` in `recovery/losses.rs`.

## Cost

A sector that is dead for good becomes a loss only once an operator has replaced it with zeros.
