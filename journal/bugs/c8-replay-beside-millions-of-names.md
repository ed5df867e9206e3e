# C8, sequel: beside four million names a start took over 2 GB

**Found by** a developer, by reckoning. The author of the fix showed it.

## How it showed

With a checkpoint of 4,190,000 names, both endpoints were killed 1.65 GB after it. Each took 2,300 MiB to start.

## Cause

A larger checkpoint is taken less often, by up to 1.7 GB of messages, and a start reads all that follows it into memory.

## Fix

A checkpoint is due after 512 MiB at most. The same case then took up to 1,160 MiB.

## Test

`the_most_names_leave_a_start_no_more_than_600_mb_to_replay` in `keeper/schedule.rs`, which failed without the fix. It tests the schedule, and does not measure memory.

## Cost

With over 1.2 million names a busy stream writes its checkpoint more often. At the limit and the full rate that is 410 MB every 13 s, where it was every 44 (reckoned).

**Attacked.** A tester made 1.9 million names on real processes, sent 2.4 GB more, and killed both ends twice. Checkpoints kept coming, the starts took up to 8 s and 754 MiB, and the count of messages and a sample of the names' counts were right. Nothing was found.
The limit of names, the full rate and a slow disk were not tried.
