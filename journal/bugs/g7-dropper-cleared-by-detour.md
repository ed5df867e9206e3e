# G7: a careful dropper was cleared for having been routed round

## How it showed

The check of the promises found P50 broken: on one of three equal paths an `alibi` dropper of 1 in 2,000 was shown as avoided, and stayed in use. The reader of [the fix for sieges](g7-hinting-dropper.md#in-a-siege) ran that case again,
with real processes on a busy machine. It still carried 4 to 36% of the payload for four minutes, and twice became trusted again. In the simulator, on the fastest of three paths, it kept 7 to 74%.

## Cause

It takes about three drops to make a suspect, and drops were forgotten within a minute. A relay that had lost its traffic dropped nothing, and probes spoke for it meanwhile. And a suspect cost only 0.15 RTT, so a path that was slower by more never replaced it.

## Fix

Drops give way to the relay's next 12,000 packets, and by time alone only over five minutes. Only data counts in its favour. A suspect costs a first copy half an RTT. When further copies paid that too, they shared a relay sooner, and `the_receivers_last_two_neighbours...` failed. The figures below are from that form.

## Test

`a_careful_dropper_of_one_in_2000_is_routed_round_in_a_calm_mesh` in `testing/sim/tests/forwarding_graphs.rs` allows it a tenth. Without the fix 15 of 16 seeds have more. With it the worst has 4%.
With real processes its share was 6% after the first 20 s, and none in the last minute. On cores that were overloaded, so that the stream was often behind, it was 12% in the last minute, and 26% beside slower paths.

## Cost

A healed dropper stays a suspect for some minutes, unless it is used. In two simulated runs of `corvane` the p99 went from 53 to 55 ms and from 58 to 59. No format changes.

A suspect is still used while the stream is behind, which needs every path, and where every other path is slower by half an RTT. Every few minutes it is tried again.

## Sequel: a stream that is often behind

The author of the fix found that between bursts 3 s apart the dropper got a copy of the whole stream. Its price was waived for 4 s after the stream had been behind.
It is now waived for that long only after heavy loss, when drops may be forged. `a_suspected_dropper_is_routed_round_although_the_stream_is_often_behind` in `corridors.rs` failed without that.

Where nodes wait 10 ms for a core the stream is sent twice, and the dropper kept a third of the payload even when its price was never waived (simulated). The other copy covers what it drops.

**Attacked.** With real processes an even dropper was held to 1% of the stream. One that loses four in a row of every 8,000 kept 34 to 96% in five runs.

**Attacked.** With real processes on shared cores and a burst every 3 s, the suspected dropper carried about half of the calm stream, against about three quarters before the sequel (one run each). The stream was being sent about twice.
