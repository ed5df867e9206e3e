# G9: honest chains that are slow, narrow, long or wide get under a third (partly fixed)

**Found by** the review of 96a3072.

## How it showed

In the simulator, with no attacker and no fault. [Lossy links](g9-lossy-links.md) have a file of their own. The tests are in `sim/tests/progress/links.rs`.

| path | share and longest gap before | now | test |
|---|---|---|---|
| a link with a round trip of 4 s | nothing in 1,200 s | 85%, 14 s | `a_link_with_a_round_trip_of_four_seconds_is_used` |
| the same, but quick for the first 20 s | | 85%, 28 s | `a_link_whose_round_trip_grows_to_four_seconds_is_used` |
| ten links with a round trip of 1 s each | 20%, 75 s | 80%, 0 s | `ten_links_with_a_round_trip_of_a_second_each_are_used` |
| ten of 3 s each | nothing | holds | `a_path_with_a_round_trip_of_half_a_minute_is_used` |
| 200 relays in a row, at 1 Mbit/s | 0 to 8% | 49%, 23 s | `a_path_of_140_relays_is_used` |
| 4 Gbit/s, with the fast router off | 20%, 0 s | all of the 40% offered | `a_link_of_4_gbit_s_is_used` |
| 200 relays in a row, at 0.25 Mbit/s | 11%, 32 s | **13%, 75 s** | `a_path_of_200_relays_is_used`, expected to fail |
| links of 32 kbit/s | 7%, 80 s | **19 to 34%, 34 to 68 s** | `links_of_32_kbit_s_are_used` |

That was before [spreading](g4-stolen-keys.md), which now has most of the time on such paths:

| path | share and longest gap with it |
|---|---|
| a link with a round trip of 4 s | 84%, 26 s |
| the same, but quick for the first 20 s | 40% in the first minute and a half, 24 s |
| ten links with a round trip of 1 s each | 70%, 10 s |
| 200 relays in a row, at 1 Mbit/s | 51%, 19 s |
| 200 relays in a row, at 0.25 Mbit/s | 55%, **90 s**, and still expected to fail |
| links of 32 kbit/s | 55%, 24 s |
| a path of 2.4 s with a link that flaps | 53%, 17 s |

## Cause

Patience and the ladder's ends were constants, and did not follow the path.

- A connection was given up after 3 s of silence in the guarantee, and after 0.25 to 4 s in the fast router, also before its first reply could have come. A packet 1.5 s old counted as a clogged queue.
- The fast router forgot a flood after 3.4 s, and only floods measure a path that is far slower than expected. It forgot its rate within one slow round trip, and learnt of a link that had become slower over minutes.
- It took no path of over 128 links.
- The ladder took turns in which no answer could come back in time, and the fast router's periods were shorter than its round trip.

## Fix

- A connection's first reply is awaited for as long as its dial took, or 6 s in the guarantee, and later ones for two round trips. A queue is clogged only after three round trips of the path. A turn does not close a connection that is slow to dial.
- A flood is awaited for a minute, a rate is remembered for eight round trips, and a lasting shift has the delays measured afresh. Paths may have 256 links.
- A turn is skipped while the ceiling cannot fit the quickest round trip, and a period lasts three of those. Only the answer to a flood can raise that figure, so a gang cannot while an honest path is up. The ceiling still doubles in its time.
- The ladder ends at 10 Gbit/s. Its classes beyond 1 Gbit/s send no copies, with which they would earn 30,000 packets a second.

With real processes the link of 4 s carried 82% in one run. There it turns slow after the nodes have connected, and **the first message took 32 s**: a dial of 8 s, and then a vain turn of the ladder.

**Still open.**

- On 200 links a header and a report take 3 and 6 KB, and each relay waits for a whole packet. At 0.25 Mbit/s one round trip of data takes over a minute.
  The gap of 90 s [has been cut to 37](g9-train-of-trials.md).
- Ten slow links that pass only floods (`trickle.rs`) are still expected to fail. Their path has a corrupt relay, so the promise does not cover it.
  The messages are saved after 530 s, since the router has three round trips between flooding's long turns. More would let corrupt relays put off flooding for longer while nothing is output.

Tried earlier and not kept: a patience that doubles with each close (14%), a first ceiling of 8 or 16 s (gaps of 64 s), and one that follows the path's length (19%).

**Gaps between the turns.** On a path of 30 s, each turn of the other layers cost a gap of 48 to 57 s, and ended before any answer could come. Where the mesh has only one path, flooding now keeps the turn while the quickest round trip is over 16 s.
`such_a_path_has_no_long_gap_between_the_turns` was expected to fail until then. The gap is 2 to 9 s, with 64 to 71% of the path. With a choice of paths the gaps stay, since flooding may have slowed the mesh itself.

## Test

Those above, and `the_fast_router_gets_going_between_turns_on_a_path_of_ten_seconds`. `window.rs`, `round_trip.rs` and `shift.rs` have unit tests.

## Cost

A link that fails before its first reply keeps its connection for up to 6 s. Until anything has been answered, the ladder's first turn comes 10 s later. An operator should now state any shared line under 10 Gbit/s.
Relays pass on a flood's report over 256 links, not 128. No format changes.

**Attacked.** Only in part, with real processes on crowded cores. Four honest links with a round trip of 600 ms each carried over 70% of their 8 Mbit/s, but the first message took 34 s, which [is mended](g9-slow-first-message.md). A slow path [beside a quick gang](g4-stolen-keys.md#attacks-on-the-fix) gets 2% or less.
