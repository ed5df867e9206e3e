# S2: a gang that delays packets holds a refill to about 4 MB/s (open)

It had been suspected, and was **shown by** a tester of the mesh.

## How it showed

Simulated only. In three layers of three relays, a gang delays every packet by 450 ms at each of its relays, and has the keys of a path of 400 Mbit/s that was healed minutes before. The receiver then loses its disk.
On three seeds of four the refill had 53 to 59 MB after 12 s, where beside a silent gang it had all 105 MB. In one longer run, 290 MB took 85 s, which is 7% of the path, and the fast router had the turn at every look.
With 550 and 600 ms the refill was slow for a shorter time, and then sped up. Gangs without the keys, and those that played `slander`, `lag` or `warp`, cost it seconds (one run each).

## Cause

Not traced. The rate fits the suspicion: a refill has at most 8 MiB under way, and the stream is not behind while the round trip is under 2 s. So no other layer gets a turn, and nothing shows the honest path's width. No fix was tried.

## Test

`a_backfill_is_quick_beside_a_gang_that_delays_it` in `sim/tests/progress/backfills.rs` is expected to fail.
