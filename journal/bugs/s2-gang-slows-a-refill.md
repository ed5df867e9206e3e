# S2: a gang that delays packets held a refill to about 4 MB/s

It had been suspected, and was **shown by** a tester of the mesh.

## How it showed

Simulated only. In three layers of three relays, a gang delays every packet by 450 ms at each of its relays, and has the keys of a path of 400 Mbit/s that was healed minutes before. The receiver then loses its disk.
On three seeds of four the refill had 53 to 59 MB after 12 s, where beside a silent gang it had all 105 MB. In one longer run, 290 MB took 85 s, which is 7% of the path, and the fast router had the turn at every look.
With 550 and 600 ms the refill was slow for a shorter time, and then sped up. Gangs without the keys, and those that played `slander`, `lag` or `warp`, cost it seconds (one run each).

## Cause

With the stolen keys the gang keeps the honest path excluded. An exclusion cost three of the present round trips, which the gang itself had made over a second long. So no path was ever slow enough for a parole, and a refill has only 8 MiB under way.

## Fix

Blame is priced in twice the round trip of the quickest known path, or 50 ms, if the present one is longer. Ten seeds then had 76 to 105 MB, where five had 44 to 57.
Pricing full links so too was no better, and could keep a stream on a quick, narrow path.

## Test

`a_backfill_is_quick_beside_a_gang_that_delays_it` was expected to fail. One of those ten other seeds misses its 80 MB.
