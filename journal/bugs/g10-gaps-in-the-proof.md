# G10: gaps in the proof of promise 4 (one fixed, two open)

**Found by** the review of 96a3072.

## How it showed

By reading. One of the three has since been shown in the simulator.

1. **Corrupt neighbours can flood an honest relay's line.** Three that send 1 Mbit/s each to a relay with a line of 2 Mbit/s leave the stream a tenth of it, or a sixth with spreading.
2. **Relays can put off an end's turn** by doling out the far end's data. Overdue data of its own still starts a turn, so only news is put off. No way to make that a stall was found, and no attack plays it.
3. **With the default buffers the proof counts 109 Mbit/s at most,** and nothing beyond a round trip of 320 ms on ten links. It is shown to fail only on [wide, long links](g9-extreme-links.md).
   A path of 1 Gbit/s beside `molasses` carried all of the 500 Mbit/s that were offered, in one run.

## Cause

1. No node can order what comes in on its line.
2. New data of the far end counts as news of it, however old.
3. A relay's budget and a connection's window are constants.

## Fix

The far end's data now counts only if it echoes a stamp of the last 8 s. So a hoard, also one of a life that is over, puts a turn off by less than a period. The first cannot be mended in the node.
The line's queue lies before the node, and drops packets whoever sent them. A relay can hang up or stop reading, but that binds only a neighbour which keeps to the transport, and a corrupt one can send bare packets to its address.
Against a flood of `F` on a line of `C`, a neighbour that sends at `x` gets `C x / (x + F)` through. Its own line bounds `x`, and nothing but the gang's size bounds `F`, so no protocol keeps a fixed fraction.
The share does fall that way: 24, 21, 14 and 7% where each of the three sends 0.2, 0.4, 1 and 4 Mbit/s of small frames (simulated, one seed). It takes a link of its own for each neighbour, or a limit for each in the network.

## The proof's bounds

These are K62 of [the known bugs](known-at-cdcd9d7f.md), and stay open.

- **28%, and a trickle that is borne for 150 s,** are two ends of one constant, `UNSPREAD_MAX`. Only a turn of flooding shows a better path, and on shared lines that turn is lost time. The theorem has under 2% to spare
  above a third, so the other modes' 36 s could come only every 2,100 s. Both ways were tried in the arbiter's model. With 2,100 s a trickle is borne for 976 to 2,074 s, and a slow path gets 19%.
  With 75 s the scheduled mode's turns shrink to 69 s, a router that is working off its backlog is cut short, and 7 of 32 tests fail. No value mends both.
- **109 Mbit/s** is the default window over the 15 s that the proof must allow for. The full stream would take a window of 4 GiB. As a default, that would let a sender that is cut off accept 16 times as many bytes that only it holds.
- **A warm-up of years, and 320 ms,** are bounds of the argument, which charges each strike a whole timetable of every class, and each link a beacon's time along the whole path. Some warm-up is unavoidable for a mode that picks paths,
  since a corrupt link acts like an honest one until it is relied on. A tighter proof may exist, and none was attempted. Flooding's argument needs neither bound, where links have their capacity to themselves.

## Test

`a_line_that_corrupt_neighbours_flood_is_used` in `sim/tests/progress/lines.rs` is expected to fail. `the_far_ends_data_is_no_news_once_it_is_old` in `sim/tests/meddling/turns.rs` shows the second gap, and failed without the fix.

## Cost

On a path with a round trip of over 8 s, the far end's data no longer spares an end its own turns.

**Attacked.** A sender that lost its disk among gangs that hoard, warp or replay kept 37 to 60% in six simulated cases, and one gap was 38 s, on a path with a round trip of 4.8 s. No gang was written that doles out the far end's data, and the two open gaps were not played.
