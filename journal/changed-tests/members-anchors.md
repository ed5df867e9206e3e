# Tests that changed with the members' anchors and the drain

| Test | Change | Why |
|---|---|---|
| `it_fails_at_once_if_a_member_loses_the_order_with_its_disk` | All members lose their disks. A new test shows that one gets the order back. | One lost disk no longer undoes a drain. |
| `a_lost_site_beside_a_lone_end_that_has_restarted_waits_for_an_overrule` | The site loses its anchors too. | With them it can tell where the stream ended. |
| `it_begins_though_the_receivers_site_was_lost_first`, `one_replacement_and_a_later_blackout_demand_none_beside_a_lost_receiver` | They demand the stop `Unvouched`, and overrule it. | A group that has just started no longer vouches for a lost site. |
| The trial's operator | It accepts that stop beside a group whose recovery epoch has changed, as it did beside a single end. | The same. |
| The trial's check of needless demands for bookmarks | It excuses one if the receiver's site is lost before the sender's first session. | That loss used to go unnoticed. A single sender demands them then too. |
| `a_group_that_waits_goes_on_without_the_member_that_is_excused` | The operator removes the excused member's `contradicted` files, as the manual says. | If that member alone had a batch, `set_aside` rightly lasts until then. The test failed whenever it had one. |
| `a_group_whose_disks_are_full_is_cured_by_a_restart_with_a_limit` | Each message follows once the last is saved, and not a second later. The wait has a bound. | If the first one fitted, the receiver's leader learnt in that second of the full disks and rightly held the rest back, so the loop never ended. |
| `only_the_very_next_leader_inherits_the_counts_of_one_that_hands_over` | The heir's last frames arrive before it is killed. | The story needs the third member to follow. A heartbeat that overtook the hangup left that to random timers. |

A second reader compared rows two to five with their old forms. The named tests keep every assertion. The trial's two excuses are **kinder**, each by the
case that is stated: a stop that takes an operator, and a demand for bookmarks. The first row's successor demands the same failure once all disks are lost.

Another reader compared the last three rows, without running them. All keep their assertions. The excused member's test is **kinder:** it deletes that member's `contradicted` files
without looking at them. In the test of full disks each wait has a bound, but the outer loop has none.

A third reader gave that loop a bound. The trial's excuse for `Unvouched` stays in the storm, which also takes members' anchors away. Each seed's mishaps
now demand what it gave up: with the anchors in place, lost folders beside a far end that has restarted end in no stop. The excused member's test is still kinder.
