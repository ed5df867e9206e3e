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

## It held by its draw

After many changes elsewhere the test failed, with 70 MB. Sixteen seeds (2 to 17) were played before and after them.

| code | seeds under 80 MB | least | mean |
|---|---|---|---|
| Before those changes | 2 of 16 | 72 MB | 98 MB |
| After them | 5 of 16 | 69 MB | 91 MB |
| After them, with a credit of 16 MiB (seeds 2 to 9) | 0 of 8 | all 105 MB, 2 s early | 105 MB |
| After them, with a credit that grows (seeds 7 to 10, which had 72 to 84 MB) | 0 of 4 | all 105 MB | 105 MB |

The first two rows differ by no more than chance would make them. The slow seeds of both gain about 8 MB in each second, which is one credit. No single commit was sought, since the fault is in both.
A trace (taken with the larger credit) showed why. The sender sends as soon as it hears of credit, and nothing then arrives for up to 0.9 s, which is two of the gang's delays. The first guess, that the new sets of suspects had changed the routes, was wrong: only the status reads them.

The test asks for a third of the path, or 17 MB/s, which 8 MiB cannot carry over such a round trip. A plain credit of 16 MiB broke two other tests: over a link that narrows to 1 Mbit/s one seed backfilled 17 Mbit of the 20 demanded (not traced), and a backfill of 26 MB was over before its story's second pause.
So the credit begins at 8 MiB as before, and grows to 16 once 16 have come. No test is changed. One job still writes only about 8 MiB, so the room that a receiver sets aside is the same.
It costs up to 8 MiB more memory at each end during a backfill. The router still sends some packets through the gang, and a backfill still waits for each.
