# Another stream's file was served in an old gap

**Found by** an independent test of [the fix that serves old files before a gap](upgrade-hides-intact-messages-before-a-gap.md), which had brought it in.

## How it showed

A stream from 96a3072 was upgraded, and its receiver lost three files that the sender had pruned. A file that the present program had written
for another stream was put amid the gap. Its 20 messages were served, even once the right files were back. After a first fix, the same showed with a file that
96a3072 had written.

## Cause

Files were picked for trust by their positions alone. They were then recorded like proven ones, and nothing took that back.

## Fix

- A file whose batches have signs is not of format 1 or 2, and is never trusted. The batches tell and not the file, since a backfill puts old batches into new files.
- A start that finds unverified files at old positions follows the hash chain first. If verified files there then contradict each other, it forgets
  what it knew of all old files, and follows the chain again. What that does not reach has to earn trust anew, beside the proven files.
- The batches at both ends of each file must have producers that the checkpoint knows, with counts and checksums that can have led to its own.
- The verified extents remember an old file that has gone, until its positions are pruned. It counts again if it is put back. No other file is
  trusted in its place, whatever its producers are.

## Test

`a_file_of_a_later_format_is_not_taken_on_trust` and `a_proven_file_ends_the_trust_in_one_that_contradicts_it` in `recovery/upgrades.rs`.
Between them are two more, for the last two rules. All failed before their fixes.

## Cost

After such a contradiction, old files before another gap are hidden until the other end has denied that gap again. The other end's files
fill a gap that has opened since the upgrade only if they reach its end. No format changes.

## What is left

A file with the same producers and numbers, in a gap that is older than the upgrade, is like [one of an abandoned history](abandoned-old-files-are-served.md).
