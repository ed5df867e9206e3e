# Changed tests: repeats

A repeat is now compared by [running checksums](../comparing-repeats.md), of which the sender has the last in memory and keeps some through pruning.

| old test | why | successor |
|---|---|---|
| `a_plain_resend_is_compared_across_a_hole`, in `recovery/clones.rs` | a lookup no longer steps over a hole | the same, after a restart. The other message is held up until the backfill, and then gets the same conflict. **That is slower than before** |
| `a_lookup_goes_on_below_a_hole_until_that_is_backfilled_and_no_longer` | the same | `a_lookup_waits_at_a_hole_until_that_is_backfilled_and_no_longer`: both requests are answered in one step after the backfill |
| `another_payload_for_a_message_in_a_hole...`, `what_is_saved_during_a_lookup...`, `a_lookup_goes_back_through_a_long_file_in_parts` | memory would answer, and no lookup would be tested | the same, after a restart |
| `a_leaders_own_disk_holds_up_neither_messages_nor_readers...`, in `groups/failovers.rs` | the same | the same, with 5,000 further messages |
| `a_resend_is_told_from_a_twin_after_a_lost_disk_and_after_pruning`, in `plain/twins.rs` | what it expected to be unverifiable is now verified | it asserts that, removes the register `checksums`, and goes on with all its old assertions |
| `test_a_resume_with_tickets_gets_through_pruned_repeats` and `test_a_resumed_send_bears_a_pause_in_its_input_after_pruning`, in `tests/test_obstacles.py` | they would no longer meet `UNVERIFIABLE` | the same, after a restart without that register |
| `test_other_content_under_a_pruned_number_is_refused_without_a_bookmark` | it was expected to fail | the same, which now requires `ALREADY_EXISTS` |
| `tests/open_bugs/producers/bookmark-resume-fails-after-pruning.py` | it passes | `test_a_producer_that_waits_for_each_message_resumes_after_pruning`, with a restart |

## Second reading

By somebody who wrote none of it. Each successor keeps its assertions, and the restarts are needed to reach the same code. The two tests at a hole demand the same refusal, but later: a conflict
below a hole now waits for the backfill. That costs time and no right answer. **Accepted.** No test had a call go on after a refusal, which [hid a wrong answer](../bugs/refused-messages-are-never-compared.md).
