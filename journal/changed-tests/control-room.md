# Tests changed for times, positions and leases

| test | change | why it is as strict |
|---|---|---|
| those that build an API request, or mock the receiver | the new fields take their defaults, and the mock has `Describe` | nothing else differs |
| `a_batch_starts_at_its_seq_and_fits_a_request` | the backlog holds drafts in place of payloads | the same sizes and assertions |
| every drill of the witness | one message in seven has attributes, and producers ask for positions and end only once they have all | the old checks stand, and the judge has eight more |
| `test_the_package_and_scree_status_get_in_with_the_right_certificates`, and the groups' test with TLS | a producer's certificate is told that it lacks `scree:watch`, not `scree:admin` | it is refused as before, and now a monitor's handover is too |
| the two that look for each alert's metric at a sender | they leave out `scree_reader_lag_seconds`, which only a receiver with named readers has | `test_a_receiver_with_named_readers_has_what_their_alerts_use` looks for it there |
| the judge's new `Misplaced` | at first it excused an unknown position only up to `Released`, and failed `empty-after-pruning`. That drill releases 6,000 positions and prunes 100,000 | it now goes by the sender's `keep_bytes`, and excuses nothing without a limit or a loss |
| the witness's `await_full_group` | every member must report that one may fail, and not only the leader | `gateways-in-groups` stalled in 5 of 13 runs. A new leader still counted a member that had died 100 ms before, so the drill froze it while that member's disk was empty. The group then waited, as it must with two faults. The drills' faults and the judge are unchanged |
| the witness's hanging gateway | it hangs only after a confirmation, and until it is displaced, in place of 2.2 s from its grant | each hang now ends in a confirmation under a superseded token. Before, some runs confirmed nothing |
