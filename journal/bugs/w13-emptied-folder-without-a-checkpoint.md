# W13, sequel: a folder that was emptied under a running end was called a whole copy while it had no checkpoint

**Found by** the check of the promises.

## How it showed

The end refilled its log within seconds, and both said that there were two copies. If the other disk then went within 30 s, and this end restarted, nothing could be read. One of the messages advised emptying the only copy.

## Cause

Missing segments were noticed every 2 s, and the small files put back only at the scrubber's turn.

## Fix

Each tending puts back any of the data folder's registers that lacks a copy.

## Test

`a_folder_that_is_emptied_under_a_running_end_is_whole_once_it_is_called_so` in `recovery/scrubbing.rs`, which failed without the fix. Three of the finder's cases were played again, and pass.

## Cost

Sixteen more files are opened in each tending.

**Attacked.** Four of the finder's cases passed. At either end, after pruning and with a named reader, a folder that was emptied, or removed and made anew, carried the stream alone once it was called whole.
