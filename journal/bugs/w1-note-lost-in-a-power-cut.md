# W1, sequel: after a power cut a recent backup passed for current

**Found by** somebody who tried to break an earlier fix.

## How it showed

The receiver lost its disk in a power cut, and got a backup from just before. With a displaced sender it then said that it had caught up at 129, after 130 had been read.

## Cause

The anchor's note of how far the log goes was synced only in the background.

## Fix

Each commit syncs the note before anything is sent or signed for. Nothing cheaper would do: without the note, that backup is just like a disk that has only lost power.
A note that could not be written let such a backup pass too. So the note now comes inside the commit, as its last step, and its failure counts as a sync's.

## Test

`a_power_cut_lets_no_recent_backup_pass_for_current` in `testing/trial/tests/recovery/standbys.rs`, and `nothing_is_saved_that_an_anchor_has_failed_to_note`. Both failed without their fixes.

## Cost

A message waits for five syncs, where it was three, and the anchor's disk must be as quick as the data's. While it takes no writes, the stream stands still. In three pairs of runs on a busy machine, the median wait for
one message was 4.0, 7.6 and 7.2 ms before, and 5.9, 8.5 and 6.6 ms after. Throughput was not measured.

**Attacked.** New seeds found [a note ahead of the log](w1-note-ahead-of-the-log.md), which is mended. A bad sector under the note is mended by the next note on the simulated disk.
A file system that reads a block before it writes part of it would instead fail each commit until `reach` is deleted. That was not tried.
