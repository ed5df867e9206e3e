# The status was good before an empty disk was backfilled

**Found by** an independent test of the disks.

## How it showed

A script followed "A disk lost" at one end and then at the other. `scree status` exited with 0 at once, both folders were emptied, and all 20,000 messages were lost.

## Cause

The status went by the stopped process's last words until 1.5 s of silence had passed.

## Fix

It now puts a question to the far end, and counts only an answer to that ([fresh status](../fresh-status.md)).

## Test

`the_last_words_of_a_far_end_are_no_evidence` in `crates/scree/tests/plain/verdicts.rs`, and `lost_disks` and `storm_of_disks` among the procedures.

## Cost

A round trip for each `scree status`.
