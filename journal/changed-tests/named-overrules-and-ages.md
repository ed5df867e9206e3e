# Tests that named overrules and the sender's ages have changed

| Test | Change | Why it is as strict |
|---|---|---|
| Every story and storm that overrules | The order has the id that a report has just shown | The same orders at the same moments |
| Four tests in `plain` that read the stop only in a refusal of `scree send` | They run the command that the refusal gives, with its id | The same demands |
| The mishaps | Needless orders name no stop, and come at any moment | `may_have_stopped` held them back |
| `what_the_receiver_still_holds_after_its_downtime...`, `a_reader_needs_a_mark_for_as_long...` | The receiver also loses its ages | They need a sender whose clock is ahead. The downtime alone did that, which [was a bug](../bugs/an-empty-receivers-downtime-counts-as-age.md). The demands are the same |
| The model of restores | No exemption for dead tails with two terms. With three, which is new, it demands what the best log would have had without rot | It was exempt, or expected to fail |
| `a_new_key_without_an_address_takes_back_no_move...` | Its key is changed by `rotate` and `retire` | So do the commands that showed the bug. The demand is the same |
| `an_emptied_receiver_group_stops_beside_a_restored_sender_group` | It expects `Outdated` in both cases | Saved messages are missing in both, and `Unvouched` [hid that](../bugs/overrule-of-a-restart-drops-a-groups-saved-messages.md) |
| The storm of groups | Where it bore `Unvouched` after a lost sender site, it also bears `Outdated`, and then a rollback beyond the last receipt | It demanded that those be called never saved. A receiver that is restored whole has the same bytes, and there that is false |

A second reader found two rows weaker. The storm counted lost sites over the whole run, and now counts only the present fault. The test of `restate` has been restored. The others are as strict, or stricter.

`saved_messages_lost::in_groups` failed once in some 30 plays. It now waits for each member's snapshot before it removes the oldest files, as it did for a single end's checkpoint.
A hole beyond all snapshots rightly stops the stream, which is another procedure. With snapshots every 30 s it failed in just that way. Its demands are unchanged.
