# A full anchor disk shut out the first reader

**Found by** an independent test of the clients.

## How it showed

Another program filled the disk of the receiver's anchor. A first gateway then got no lease.

## Cause

The readers' records got their files only at the first grant or confirmation.

## Fix

A receiver with named readers makes them at its start.

## Test

`the_readers_records_have_their_files_from_the_first_start` in `recovery/pruning.rs`.

## Cost

None.
