# G2: a fast router that delivered nothing kept the turn

**Found by** the review of 96a3072.

## How it showed

After an outage, a link that only the guarantee can use was back, and nothing was output for 72 to 85 s. And once a relay on the only path had a new key that it did not use yet, the router sent no data at all,
which made the lab's `rekey` test fail now and then.

## Cause

When the guarantee found no path, the rate to beat was 0, and delivering nothing was not less than that. An acknowledgement with one MAC that could not be checked counted as a failure, so no link was up,
no flood counted as answered, and floods carried no data.

## Fix

The router has to beat its bar, and not only to reach it. Very slow paths live on its floods, so after "no path" its period is three round trips, up to 25 s, and floods leave at once with data.
An acknowledgement that opens counts as a flood's answer, whatever its MACs. The lab's rig also left a call open at each poll, and ends it now.

## Test

`a_fast_router_that_delivers_nothing_loses_the_turn_after_an_outage` in `sim/tests/progress/turns.rs`, and `the_fast_router_delivers_past_a_relay_whose_macs_it_cannot_check` in `mesh/tests/rekeyed`. Both failed without the fix.

## Cost

A path whose round trip is over 25 s now carries nothing, where the router's floods had 100 s to cross it. Past a MAC that it cannot check, the router still has only floods, until the guarantee takes over.

**Attacked.** Chains of 0.1 Mbit/s with round trips from 14 to 40 s carry nothing, and those that were run on 96a3072, up to 30 s, carried nothing there either. `a_path_with_a_round_trip_of_half_a_minute_is_used` was expected to fail.
So was `a_long_path_with_a_link_that_flaps_is_used`: a path of 2.4 s, with a link that is up nine tenths of the time, gets 6%, and got 8% in a like run of 96a3072.

**Since then** [spreading](g4-stolen-keys.md) carries both of those paths, and the router's longer wait applies only where spreading finds no path.
