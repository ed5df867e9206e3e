# G4: a link that narrowed while the stream was spread stopped it for up to a minute

## How it showed

Found by a tester of spreading, with real processes and no corrupt relay. An outage ended in a turn of spreading, and a link then fell from 100 to 0.25 Mbit/s. In seven runs of nine nothing was saved for 34 to 65 s.

## Cause

The feed had megabytes queued, and answers kept coming, so its connection was never replaced. Beacons waited behind the chunks, and the next relay dropped the round after 20 s without one. The rest of the queue was useless, and held up the next turns.

## Fix

A connection with over 64 KiB unanswered, the oldest for 8 s, is replaced, and its feed starts with a new window. A narrow link or a crowded line has less than that unanswered, and is left alone.

## Test

`a_link_that_narrows_while_the_stream_is_flooded_is_used` in `sim/tests/progress/links.rs`: a gap of 42 s without the fix, and 11 s with it. The tester's case, run once more, had a gap of 21 s.

## Cost

A redial, and the chunks that were queued. No format changes.

**Attacked.** With real processes a link fell from 60 Mbit/s to 0.25 and to 0.1 after an outage, with gaps of 12 and 20 s, and twelve simulated cases had 15 s at most. Under the ladder alone a like fall gave 29 to 33 s (simulated).

**Attacked.** At c48094c the first case had a gap of 6 s.
