# Two new tests that other fixes overtook

Both failed in a full run of CI.

| Test | Why it was wrong | Change |
|---|---|---|
| `test_it_also_outlasts_a_crash_while_the_receiver_is_away` | It crashed the sender once the anchor had any case. Since evidence crosses more quickly, that was the receiver's in about one play in five, and the sender's own was under [a quarter of a second](../bugs/evidence-is-lost-without-a-warning.md) old | It waits for the sender's last case, and demands all of them, where any one would do |
| Its helper, which a second test shares | In one play of 30, the receiver convicted all three relays first, and the sender had nobody left to convict | It has twelve corrupt relays |
| `test_the_receiver_counts_its_own_suspend_in_a_heartbeats_age` | A suspend of 10 s now [starts the receiver again](../bugs/memory-snapshot-repeats-serials.md), which broke the call | The receiver begins as after such a start, and so runs on. The suspend and the demand are the same |

A third failure was the product's: a new Kafka group without the right to read was told that it lacked the group's right. `test_a_certificate_gives_the_same_rights_as_over_grpc` is unchanged.
