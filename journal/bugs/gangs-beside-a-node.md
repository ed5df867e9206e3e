# A gang on an end's first neighbours, forged fronts, and a flooder on a link in use (one fixed, two open)

**Found by** reading.

## Forged fronts (fixed)

A neighbour could buy a check of a signature with each 16 KiB, and was never cut off, since a front is only a hint. An honest relay passes on no front whose signature it has not checked. So now 100 of a neighbour's fronts may fail in a second,
and beyond that none of its fronts is looked at. Its packets still come whole, so a thief of its key costs it only the cut-through. The test is `forged_fronts_buy_few_checks_of_signatures`.

## An end pings only its first 32 neighbours (open)

A gang that holds those can answer late, and so fake a full line. [The attempt](../patches/ping-the-carrier.patch) also pings the neighbour by which data last passed, for a minute after the line was full for a second.
If that one is corrupt too, it could delay the data anyway.

| Bulk's simulated share of the line, with 40 neighbours | |
|---|---|
| 31 answer late, three seeds | 83% |
| 32 do, five seeds | 46 to 76% |
| The same with the attempt, three seeds | 81 to 83% |

It works, and was left out for now. It also acts wherever crowded cores make a large mesh's line look full, and those cases were not played with it. Run `busy`, `widening`, `machines` and `full_rate` before you take it.
`nor_if_it_has_them_all` in `sim/tests/gauging.rs` is expected to fail.

## A flooder on a link in use (open)

One packet a second keeps a link in use, and such a link has no budget of frames. [The attempt](../patches/budget-for-links-in-use.patch) gives it 2,000 a second, and one more for each packet that the node takes from anybody,
which covers the copies that a thief leaves the true neighbour. These are four simulated seeds of 24 relays on six cores, of which 12 flood at 10 Mbit/s:

| | Cores, with the flooders' | p99, ms |
|---|---|---|
| As it is | 3.33, 3.52, 3.44, 3.66 | 56, 122, 46, 141 |
| The attempt | 3.18, 3.55, 3.44, 3.33 | 54, 153, 59, 100 |

It found an overdraft 51 times, and gained nothing that chance would not. It also brings back the risk of [shedding an honest backlog](pause-has-an-honest-neighbour-shed.md), so it was left out.
`a_flooder_is_shed_on_a_link_in_use_too` is expected to fail. No budget helps [a line that is flooded](g10-gaps-in-the-proof.md).
