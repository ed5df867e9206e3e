# Read errors at a start were called a loss

**Found by** reading.

## How it showed

An end started while its newest file gave read errors, and the other was on an old backup. Both stopped, said that the messages were damaged or
missing, and advised an overrule. That gave the positions of intact saved messages away.

## Cause

A start reads what follows the checkpoint once, and skips what it cannot read. The handshake took the result for all that the log has.

## Fix

Such an end stops with a cause of its own, which no overrule lifts. It goes on once the disk is mended, or the file has been rescued.

## Test

`read_errors_at_a_start_are_not_called_a_loss...` in `recovery/overrules.rs`.

## Cost

A sector that is dead for good has to be zeroed with `ddrescue` before its messages can be given up.
