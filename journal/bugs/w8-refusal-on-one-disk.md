# W8: a reader's refusal went with the receiver's disk while the sender was cut off

**Found by** a tester of the clients.

## How it showed

A named reader gave a mark that the stream lacks, and was told that it is refused until it is reset. The receiver's disk was replaced before the sender had heard. The name could then read on by position.

## Cause

The refusal is told once the receiver's own disk has it.

## Fix

None is possible while no second disk can be reached: the reader has to be turned away at once. The receiver warns of one copy meanwhile, and a reader that gives its mark again is refused anew.

## Test

`a_refusal_outlasts_the_receivers_disk_although_the_sender_was_cut_off` in `recovery/readers.rs` is expected to fail.

## Cost

None.

## Mended by [new rules](../admission.md)

A second disk was in reach after all. The anchor has the refusal before it is told, and the test passes unchanged.
