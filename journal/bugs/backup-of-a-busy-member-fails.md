# The backup of a member failed while a named reader confirmed

**Found by** an independent test of storage.

## How it showed

At 400 confirmed messages a second, 5 of 7 backups ended with "the data folder changes faster than it can be copied".

## Cause

Each pass copied the register `raft` before the segments. A confirmation is a note in that register, and a batch does not replay without the notes before it.
So each copy ended in batches that counted as damage.

## Fix

The register is copied last. It is synced before any later batch is written, so it has every note that the copied batches need, and a start cuts those beyond them.
Ignoring the stranded end instead would have left a backup that a start takes for damaged.

## Test

`so_is_that_of_a_member_while_a_named_reader_confirms` in `crates/scree/tests/plain/backups.rs`.

## Cost

A compaction takes notes out of the register about once a second, and spoils a pass that it falls into. So one of the 20 passes must take less than that.

On a machine with over 15 runnable threads to each core, `a_backup_under_load_is_whole...` failed with the same words, both before this fix and after it, then at a single receiver.
Its files of 64 KiB are probably sealed under every pass. That was not traced.
