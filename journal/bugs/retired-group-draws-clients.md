# A retired group drew clients from the live one

**Found by** an independent reader of the manual, after an evacuation whose old machines ran again.

**How it showed.** A running producer left the healthy group once the old one had elected a leader. It saved nothing in 30 s, while the status was 0.

**Cause.** Clients take the newest claim to lead. Only a single end was a last resort until the other end had admitted it.

**Fix.** So is a group's leader, until the other end has admitted any leader of that group. Members tell each other of that, and forget it when they have all stopped. `/leaderz` follows the same claim.
So does Kafka's metadata, if `brokers` lists a spare beyond the members.

Asking for an admission in each term would be stricter, but a failover while the far end is away would then leave readers behind HAProxy without a leader, and others at a paused one.

**Tests.** `a_group_draws_no_client_until_it_has_been_admitted_and_then_also_while_the_far_end_is_away` in `crates/scree/tests/plain/withdrawals.rs`, and `test_nor_does_a_group` in `tests/test_kafka_producers.py`.

**Cost.** A new message between members, which 0.6.0 drops. A group that has started as a whole while the far end is away cannot be reached through HAProxy, like a single end.

## One that has never stopped

An old group that was cut off still takes itself for admitted, and drew a running producer with each of its elections. A claim to lead now comes with the serial of the group's roster, or of a single end's charter,
and the client passes over a claim whose serial is below another's. A successor's is always higher. `of_a_group_that_was_cut_off_and_never_stops` in `crates/scree/tests/plain/procedures/evacuation.rs` failed without that.

A client asks once more when a member begins to lead, so a failover costs it another round trip. Letting the admission lapse while the far end is silent was not built, for the reason above.

**What remains.** HAProxy, Kafka's clients and those of 0.6.0 compare no serials. Only the old machines could turn them away, and nothing tells those that they are retired.
