# T3: three tests of the fast router held by luck (partly open)

## How it showed

A change of the endpoints' version label changed every packet's id, and so every seeded run. The project's own suite then failed, and the author of this fix counted on other seeds.

| test | before | now |
|---|---|---|
| `the_fast_router_finds_the_path_among_100_relays...`, `gate` | 4 of 16 seeds failed | none of 24 |
| the same, `hoard` | 2 of 16 | none of 48 |
| `among_scapegoats`, a p99 of 40 ms beyond the round trip | 3 of 24 | **5 of 24** |
| `among_scapegoats_with_every_key`, no gap of 3.5 s and a p99 of 3 s | 1 of 8, and the median gap was 2.1 s | **1 of 24,** by its p99. The median gap is 0.4 s, and the longest 2.6 s |

## Cause

1. The honest path's narrow link was blamed once or twice, for being slow or swamped by our own data. The search came back to it only when every link of the gang had failed as often, which takes some 5 s for each failure.
2. Small trials, probes and their answers counted as delivered stream. So a gang that served just those halved the search's budget, or took nearly all of it.
3. A resend took the very path on which it had been lost, until that path's timeouts came in, some 80 ms later.
4. With every key, the gang blames the links that the search needs. Nine trials in ten then went by a path that was longer than the shortest, and each further relay makes a path four times less likely to work.

## Fix

1. After every eighth failure one heavy link is forgiven, if it has lately delivered whole packets or through a queue. The more it carried, the sooner its turn comes.
2. Only data and trials with a load count against the search's budget.
3. A resend and its copies keep off relays where data is late, as they keep off each other.
4. While no trial is served, every second one takes any shortest path, whatever the weights. No failure lifts a link's score far above the level.

Sending less while nearly all data is lost was tried in three forms, and made no difference.

## Sequel: resends waited for the slowest copy

CI found it, when another change of the label made seed 2 of `among_scapegoats` fail. Data was sent again only when its last copy was late. The third and fourth take long, unproven paths, so that was 60 ms after it left instead of 40.
Now, when a copy is late or has stalled, data waits only if the copies that are due within 0.3 RTT are 95% sure to bring it. One that has stalled counts as half lost.
That holds only while 6% of data is lost. Without this condition the mean p99 of `calm_on_a_real_network` rose from 68 to 97 ms (eight seeds), and a condition on the line's room did not help. The table is from before it.
**With it, 3 of seeds 401 to 448 miss,** against 16 of 160 before the fix. On seeds 1,001 to 1,160, 7 miss with it and 16 without, and 11 with the table's last form.
Seed 1 is among those that miss, with 51 ms. **`among_scapegoats` demanded that seed, and [was changed](../changed-tests.md#with-the-fixes-for-resends-and-for-the-choosing-dropper).**

| form | seeds that miss 40 ms | payload on links for each byte |
|---|---|---|
| before | 9 of seeds 1 to 72, 2 of 101 to 124, and 5 of 125 to 188 | 17.5 |
| **this fix** | 2 of 125 to 188, and none of 1 to 47. After later changes to the search seed 1 misses | 18.0 |
| a floor under each copy's chance of loss, alone | 8 of 72 | |
| the fix without regard to stalls or to slow copies, and 99% sure | 3 of 24 | 18.0 |
| the fix, and a target of 1 in 2,000, and 99% sure | none of 24 | 22.9, and 26.3 on one seed |
| the fix, a target of 1 in 1,000, and three times the price of risk for resends | 1 of 64 | 20.2 |
| the fix, and three times the price of risk for resends and second copies | 1 of 88 | 17.8 |

The fix was tuned on seeds 101 to 124.
`data_whose_first_copy_is_late_does_not_wait_for_a_far_slower_one` in `corridors.rs` tests it: its wait is 41 ms, and 53 without. Some data is now sent again that a slow copy would have brought.

## What is open

The third fix mended what the trace of one seed showed, but no fewer seeds failed. After the sequel a few still do. Now and then all copies of a round trip's packets are lost together, as a target of 1 in 400 allows, and each time some 40 ms of messages wait.
A p99 of six seconds only tells whether that went on for long, or the resends failed too. Keeping new data off late relays too left 3 of 24, and so did a target of 1 in 1,000 on top of that. No promise bounds this wait.

## Test

Those above, and `the_search_comes_back_to_an_honest_link_that_it_has_blamed` with three more seeds that failed before. `among_scapegoats` now judges the wait over seven seeds ([changed tests](../changed-tests.md)), and so does not show the third fix.
It has since become [a count over 47 seeds](../changed-tests/counted-misses.md). `among_scapegoats_on_every_seed` is expected to fail.

## Cost

Where no key is stolen, the search can take up to twice as long. No format changes.

**Attacked.** Six joined gangs, four of them with stolen keys, left at least 83% and gaps of 16 s at most (simulated, one seed, with all three layers on). The open p99 was not examined.

**Attacked.** With real processes on crowded cores, nine of twelve relays that delayed a third of their packets held a 4 Mbit/s line to 33, 33 and 29% (54, 30 and 50% before early resends), with spells of 3 to 19 bytes sent for each one saved. The cause was neither the delayers nor the early resends, but [QUIC on a full line](g8-quic-overruns-a-line.md).

## Later draws

At 31b28308 all 47 seeds hold. That may be luck: at the earlier rate of one in 23, one draw in eight has no failure.

**It was luck.** With later changes to the router seed 5 misses, and at most one more of the 47. That is the earlier rate. It was not traced.

With the last router of 0.5.0 all 47 hold again. Of seeds 48 to 95, seed 54 waits 54 ms, and seeds 61 and 86 have gaps of 0.43 and 0.51 s where 0.4 are allowed.
The expected failure begins with seed 54, and goes on to the first that misses, so that a new draw does not pass for a fix.
