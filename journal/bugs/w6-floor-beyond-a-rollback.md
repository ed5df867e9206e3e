# A floor from a slow backup passed new messages off as pruned

**Found by** somebody who tried to break an earlier fix.

## How it showed

Both ends were rolled back to position 101, and the receiver's slow backup held a floor of 290. Message 102 was saved, and the ends reported two copies.
The receiver then lost its disk, and said that 102 was pruned, although the named reader had not confirmed it.

## Cause

Floors only rose, and nothing below one is refilled. [Confirmations](w6-mixed-folders.md) were cut to the stream's end, and floors were not.

## Fix

No floor is ever written beyond the checkpoint, so a start cuts one that is. If there was no rollback, the far end raises it again.

## Test

`a_low_watermark_beyond_a_rollback_hides_no_new_message` in `recovery/mixtures.rs`, which failed without the fix.

## Cost

None.
