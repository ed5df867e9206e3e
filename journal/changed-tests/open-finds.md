# Tests that changed with the last open losses and wrong answers

| Test | Change | Why |
|---|---|---|
| `an_endpoint_that_is_restored_whole_takes_nothing_under_a_key...` | `r0` is killed too | It told the other path of the retirement, so the thief never had a way in. Stricter |
| `a_new_disk_never_shortens_a_readers_lag` | It first waits for a lag of over 2 s | Its finding also stands while the lag is unknown, so the disk was once replaced at a true lag of 0.3 s |
| `only_a_second_choice_of_an_end_that_has_moved_is_refused...` | The case that admitted a late question is gone | That was the wrong answer. Each case now comes late |
| `a_far_end_that_lies_frames_nobody_and_fills_no_disk` | The liar's times rise, where they fell | The newest cases are now chosen. The bound is the same |
| `a_message_that_has_rotted_is_not_passed_over_in_silence...` | It has two more cases | The last batch |

A second reader compared each with its earlier form, by reading. The first three and the last are as strict or stricter. The liar's test is as strict
at its one instant, but the code's bound is weaker: 64 cases for each key held for good, and now holds for each start, with one more for each half of
the longest term. Nothing tests a liar across time or restarts. `either_end_gets_back_the_first_cases...` was only renamed, for the last cases.
