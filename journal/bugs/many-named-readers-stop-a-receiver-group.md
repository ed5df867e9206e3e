# Over a thousand named readers stopped a receiver group

**Found by** an independent test of the core.

## How it showed

The first confirmation was never answered, and nothing was saved after it.

## Cause

All readers' records are one note, which has at most 64 KiB. It was offered for ever.

## Fix

A start and `scree check` refuse a list whose records could outgrow that. Several notes would let a failover apply half
of a verdict.

## Test

`a_group_takes_as_many_named_readers_as_fit_a_note_and_refuses_more` in `crates/scree/tests/plain/checking.rs`.

## Cost

A group has at most 636 readers with names of 36 bytes.
