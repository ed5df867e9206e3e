# Another stream's file was served in an old gap (partly open)

**Found by** an independent test of [the fix that serves old files before a gap](upgrade-hides-intact-messages-before-a-gap.md), which had brought it in.

## How it showed

A stream from 96a3072 was upgraded, and its receiver lost three files that the sender had pruned. A file that the present program had written
for another stream was put amid the gap. Its 20 messages were served, even once the right files were back.

## Cause

Files were picked for trust by their positions alone. They were then recorded like proven ones, and nothing took that back.

## Fix

- A file whose batches have signs is not of format 1 or 2, and is never trusted. The batches tell and not the file, since a backfill puts old batches into new files.
- A start that finds unverified files at old positions follows the hash chain first. If verified files there then contradict each other, it forgets
  what it knew of all old files, and follows the chain again. What that does not reach has to earn trust anew, beside the proven files.

## Test

`a_file_of_a_later_format_is_not_taken_on_trust` and `a_proven_file_ends_the_trust_in_one_that_contradicts_it` in `recovery/upgrades.rs`.
Both failed before the fix.

## Cost

After such a contradiction, old files before another gap are hidden until the other end has denied that gap again. No format changes.

## Still open

- Another stream's file of format 1 or 2 that touches no neighbour is served until one contradicts it
  (`tests/open_bugs/limits/another-streams-old-file-is-served-in-a-gap.py`). Such a file does not name its stream. Comparing its producers with the
  checkpoint's would catch those with other names, and was not tried. By reading, a file of format 3 passes too, unless the batch that is read has a sign.
- By reading, trust ends only for files that are put back. A neighbour that a backfill brings later does not end it.
