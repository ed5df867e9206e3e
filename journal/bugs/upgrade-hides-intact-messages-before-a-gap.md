# An upgrade hid the intact messages before a gap

**Found by** an independent test of the documented limits.

## How it showed

Under 96a3072 the receiver lost one file that the sender had pruned, and went on serving the 150 messages before it. After the upgrade
they were called lost.

## Cause

Files without writer epochs counted only if the hash chain led to them from the checkpoint.

## Fix

Once every other disk has denied the whole hole, and has finished its own backfill, those files count (`store/untied.rs`). Until then
they are awaited, and never called lost. They stay hidden if any two marks at one position differ, among them and their neighbours.

A stop that asks the operator was considered. It would halt a live stream after an upgrade for a question that nobody can answer.

## Test

`old_files_before_gaps_that_neither_end_can_fill...` in `recovery/upgrades.rs`. `old_files_that_contradict_a_neighbour...` guards the other side.

## Cost

[Files of an abandoned history can be served](abandoned-old-files-are-served.md), as the older program served them.

That was a wrong answer, so the trust was later replaced by [a refusal and one command](../unproven-files.md), which halts only the readers of those positions.
