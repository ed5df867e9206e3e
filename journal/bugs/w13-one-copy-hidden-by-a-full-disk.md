# W13, sequel: the end with the only copy withdrew its warning when its disk filled

**Found by** a tester of the operator's tools.

## How it showed

In the midst of a refill the other end's disk filled. Its log said that `one_copy` was resolved, so the guide let that disk be replaced, which lost 22,000 saved messages.

## Cause

The finding was given only by an end that was running, or had a hole itself.

## Fix

A failed disk no longer hides it. An end that is catching up or has stopped cannot tell, and has a critical finding of its own, so the guide now has the operator wait until all is well.

## Test

`one_copy_is_still_named_when_its_disk_fills` in `watch/findings.rs`, which failed without the fix. The finder's cases pass at either end.

## Cost

None.

**Attacked.** The finder's cases passed at both ends. Nothing else was tried.
