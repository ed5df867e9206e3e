# A retired group drew clients from the live one

**Found by** an independent reader of the manual, after an evacuation whose old machines ran again.

**How it showed.** A running producer left the healthy group once the old one had elected a leader. It saved nothing in 30 s, while the status was 0.

**Cause.** Clients take the newest claim to lead. Only a single end was a last resort until the other end had admitted it.

**Fix.** So is a group's leader, until the other end has admitted any leader of that group. Members tell each other of that, and forget it when they have all stopped. `/leaderz` follows the same claim.
So does Kafka's metadata, if `brokers` lists a spare beyond the members.

Asking for an admission in each term would be stricter, but a failover while the far end is away would then leave readers behind HAProxy without a leader, and others at a paused one.

**Tests.** `a_group_draws_no_client_until_it_has_been_admitted_and_then_also_while_the_far_end_is_away` in `crates/scree/tests/plain/withdrawals.rs`, and `test_nor_does_a_group` in `tests/test_kafka_producers.py`.

**Cost.** A new message between members, which 0.6.0 drops. A group that has started as a whole while the far end is away cannot be reached through HAProxy, like a single end.

**What remains.** An old group that was cut off, and has never stopped, still takes itself for admitted.
