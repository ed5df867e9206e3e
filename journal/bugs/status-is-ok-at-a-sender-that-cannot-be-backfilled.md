# The status was good at a sender that could not be backfilled

**Found by** an independent test of the operator's tools.

**How it showed.** The sender's `listen` was changed without `scree member move`. The stream worked and the status exited with 0. Its disk was replaced, and it never caught up.

**Cause.** Packets go only over connections that their holder has dialled. Nobody dials a sender until it needs a backfill, so nothing tried that direction.

**Fix.** An endpoint that nobody has called for 5 s asks a neighbour to call back, and asks all once two have promised in vain. After 20 s and eight promises it warns of `not_reachable`, and the far end and its leader warn too.
Only promises count, so an outage raises no such warning, and nor do relays of 0.4.0, which skip the request.

The routine roll call shows the same without a new message, but comes only every six minutes among 600 relays.

**Test.** `a_sender_that_no_relay_can_call_is_not_called_well` in `crates/scree/tests/plain/verdicts.rs` failed without the fix. `an_endpoint_counts_as_unreachable_just_while_nobody_can_call_it` has forty neighbours lie, on links that flap.

**Cost.** An endpoint makes or takes one short call every 2 s, also before any change has been published.

**Limit.** The status can be good for about the first 30 s. Calls prove no name, so anybody who reaches the port can hide the warning.

**Attacked.** An independent test got a false warning where only relays of 0.4.0 could call the sender. An endpoint in doubt now also claims to have nothing, so those call as soon as they hold a log or a roll call.
Taking a neighbour that promises nothing for one that can call would let any corrupt relay hide the warning.
So that is done only until the endpoint has had a log or a roll call itself, before which old relays have nothing to call with.

**The other direction.** An independent test of the operator's tools gave the receiver stale `[neighbours]`. The stream worked and the status was good, but a sender on a new disk never caught up.
An endpoint whose calls get no answer for 10 s now calls all its neighbours, and warns of `cannot_call` after 20 s more in which it hears the far end. So an outage raises no such warning.
Only a single endpoint or a leader hears the far end. `nor_is_a_receiver_that_can_call_no_relay` failed without the fix.

**Over UDP.** The calls tried only TCP, so among relays with `--links quic` a port that was closed to UDP alone went unnoticed. An independent test of the links found that.
Such a relay now says so when it calls an endpoint, and sends a datagram beside the call, which counts only with one. The datagram leaves from a new port, so that a firewall does not take it for an answer.
Judging by the endpoint's own `--links` would be wrong both ways, since it is the relays that dial. `nor_is_one_without_a_udp_port_among_relays_that_dial_only_quic` failed without the fix.

**From which port.** An independent test let UDP through only from `listen` ports. Both ends then warned, though both could be backfilled. We had chosen a new port because a datagram from the `listen` port
passes a stateful firewall while the endpoint's own link lasts. But so does the relay's dial, which has the same ports, so that hides no fault. The datagram now leaves as a link does.
`a_relay_that_dials_only_quic_tries_an_endpoints_udp_port_from_the_port_of_its_links` failed without that. Relays of 0.5.0 still cause the false warning until they are upgraded.

`cannot_call` also shows where only TCP is barred, and then only publishing fails.
