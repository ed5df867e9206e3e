# Tests that changed with the members' anchors and the drain

| Test | Change | Why |
|---|---|---|
| `it_fails_at_once_if_a_member_loses_the_order_with_its_disk` | All members lose their disks. A new test shows that one gets the order back. | One lost disk no longer undoes a drain. |
| `a_lost_site_beside_a_lone_end_that_has_restarted_waits_for_an_overrule` | The site loses its anchors too. | With them it can tell where the stream ended. |
| `it_begins_though_the_receivers_site_was_lost_first`, `one_replacement_and_a_later_blackout_demand_none_beside_a_lost_receiver` | They demand the stop `Unvouched`, and overrule it. | A group that has just started no longer vouches for a lost site. |
| The trial's operator | It accepts that stop beside a group whose recovery epoch has changed, as it did beside a single end. | The same. |
| The trial's check of needless demands for bookmarks | It excuses one if the receiver's site is lost before the sender's first session. | That loss used to go unnoticed. A single sender demands them then too. |
