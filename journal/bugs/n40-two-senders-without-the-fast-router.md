# N40: without the fast router, two live senders stall the stream (open)

**Found by** a tester of the core, in a storm.

## How it showed

With `fast_router = false`, a standby with the same key and a relay of its own bid beside a working sender, after pauses, restarts and disk faults. Once all had healed, nothing was saved for the 70 to 120 s that were watched,
and neither was fenced. That was in 6 of 9 plays of one seed. Nothing was lost. Stopping the standby cured it in 3 to 6 s.

## Cause

Not traced. The receiver had the newer epoch, but its only path led to the older sender. Its way back may follow whoever sends data, so that the newer never gets the checkpoint.

## Fix

None yet.

## Test

None. A short script with a paused standby did not show it in 22 timings, and the simulator has only one sender.

## Cost

None so far.
