# Changed tests: commands, files and hosts

| old test | why | successor |
|---|---|---|
| `what_an_earlier_init_wrote_is_still_read_and_a_choice_that_is_gone_is_named`, in `node/src/config.rs` | the three retired settings are no longer read, even at their defaults | `a_setting_that_is_gone_or_misspelt_is_named`: each is refused by its name |
| `no_two_listeners_share_an_address_on_any_number_of_hosts`, in `scree/src/init.rs` | it never named a host twice | the same, with the old cases and three that repeat hosts |
| the seed of the `config` fuzz target | it had `ground` | the same without it |
