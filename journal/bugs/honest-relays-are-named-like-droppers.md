# Under attack, honest relays were shown like droppers

**Found by** an independent test of the paths, on real processes.

## How it showed

Among 60 relays under attack, honest neighbours of the sender were shown as avoided for 59% of the time on busy cores, and 16% on free ones.
Nothing else told the operator of droppers.

## Cause

Each loss was logged beside the relay that had truly caused it, in two real runs and ten simulated ones.

- A drop was shared evenly between a link's ends, and a false plea among all who had passed it on. Where two thirds of the neighbours are corrupt, their common honest end is the simplest explanation.
- On a busy core an honest relay's report comes after its upstream node's deadline. That report was thrown away, so a drop further on counted as its own.
- The sender's own detours were charged to the link that it had left.
- One outage whose hints were swallowed counted as a dozen false pleas.
- One word, *avoided*, stood for all of this and for a dropper.

## Fix

- A drop has one accused, which is the relay that signed for the packet last, and witnesses. Each relay has a rate of drops and a rate of false witness (`router/charges.rs`).
- Relays pass back up to four timeouts for a packet, each from further on than the last, and their hints. That ends 250 ms after the deadline: without that bound, a link of 32 kbit/s had a gap of 32 s. Old relays pass on only the first, as before.
- Any report shows that the links of its way back work, and a plea of an outage needs a hint for that very packet. False pleas count also while the stream is behind.
- A relay is **suspected** from a chance of 95%, if half is left when each burst counts once and its gravest occasion is left out. That is a field, a metric, an alert, a row of the status and a mark on the page. `standing` has its old values.
- `GET /nodes` of the lab has `packets_harmed`.

[Accused and witnesses](../accused-and-witnesses.md) has the options and the figures.

## Test

`testing/sim/tests/droppers.rs`, the tests in `router/droppers.rs`, and `test_every_view_tells_a_suspected_dropper_from_its_honest_neighbour`.
Seed 3 of `a_dropper_of_one_in_2000_is_named_inside_the_whole_attack` and `a_dropper_that_picks_packets_for_idle_links_is_named_in_a_siege` were expected to fail, and now pass with their limits and seeds as they were.

## Cost

Up to three more reports for a lost packet, within the links' allowance for spare ones. No layout changes. With 1,024 charges a judgement takes the endpoint's thread 6 ms, twice a second.
