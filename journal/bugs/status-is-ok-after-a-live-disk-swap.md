# The status was good after the log's files had gone

**Found by** an independent test of the operator's tools.

## How it showed

An empty disk was mounted over a running receiver's folder, or its `.log` files were deleted. For up to 2 s `scree status` exited with 0, and replacing
the sender's disk then lost everything.

## Cause

A fresh status tried the disk with a nameless file. Only the scrubber listed the folder, every 2 s.

## Fix

A probe that somebody has asked for lists the folder too. The answer waits until the stream knows of any file that is gone.

## Test

`files_that_go_under_a_running_end_are_back_at_the_next_good_status` in `plain/verdicts.rs`.

## Cost

One listing for each `scree status`. Beyond 110,000 files that would outlast its wait, so only the oldest and the newest 1,024 are opened.
