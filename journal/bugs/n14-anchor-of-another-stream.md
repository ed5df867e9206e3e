# N14: another stream's anchor stopped a refill, and the reason named the wrong thing

**Found by** the check of the promises.

## How it showed

A machine that had served a trial took over an endpoint, with an empty data folder. Both ends stopped with "the two data folders belong to different streams", and emptying the folder again did not help.

## Cause

An empty folder has no stream, so its anchor speaks for it. That stop is right, since the far end may be the wrong one. But nothing named the anchor.

## Fix

The reason and [the remedy](../../docs/recovery.md) name it.

## Test

`the_anchor_of_another_stream_is_named_when_it_stops_a_backfill` in `recovery/standbys.rs`.

## Cost

None.

**Attacked.** With real processes at either end, the stop named the anchor and the remedy worked.

**Attacked.** `--overrule` took over another stream's anchor along with its note, and the sender then reported that stream's positions as lost. It now clears the note
(`overruling_keeps_nothing_of_another_streams_anchor`, which failed before).
