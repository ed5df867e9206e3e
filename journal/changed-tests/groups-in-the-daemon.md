# Tests that were changed for groups in the daemon

| old | why | successor |
|---|---|---|
| `init::no_two_listeners_share_an_address_on_any_number_of_hosts`, `init::each_node_can_load_what_init_wrote` | A plan now lists members. | the same, for 1, 3 and 5 members |
| the tests of `driver.rs`, `casebook.rs` and `endpoint/inbox.rs` | Only the signatures that they call have changed. | the same |
| `test_the_metrics_are_well_formed_count_every_message_and_have_all_that_the_alerts_use` | Four alerts use series that a lone end lacks. | the same for all other series, and `test_the_leaders_metrics_are_well_formed_and_have_all_that_the_alerts_use` for every one |
