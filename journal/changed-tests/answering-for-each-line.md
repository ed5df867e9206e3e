# Tests that changed when `scree read` began to take lines back, and suspicions to name sets

The changes are [the read's](../answering-for-each-line.md) and [the router's](../accused-and-witnesses.md#naming-only-what-the-reports-name). Names without a path are in `tests/test_pipelines.py`.

| old | why | successor |
|---|---|---|
| the four in `cli/pace.rs` | The estimates are gone | Those below, and the unchanged ones in which a slow program gets single lines |
| `test_no_more_than_one_heartbeat_waits...`, `test_no_more_than_one_command_goes_stale...`, `test_nor_does_that_one` | None may now. They wait 0.5 s longer, since a line is taken back at its expiry and not before | `test_no_old_heartbeat_waits_in_a_pipe`, `test_no_command_goes_stale_in_a_pipe`, `test_nor_does_one_grow_too_old_there` |
| `test_one_that_is_quick_but_reads_only_now_and_then...`, and the expected failure `test_it_gets_a_burst_at_once` | Such a program must name its batch, or is refused when that matters | `test_one_that_reads_only_now_and_then_gets_a_whole_batch...`, `test_a_burst_that_expires_for_being_given_singly...` |
| `test_a_program_may_still_read_only_after_the_exit` | That left lines to expire in the pipe | `test_a_program_that_waits_for_the_exit_gets_lasting_lines...` |
| `test_a_standby_takes_over_from_a_pipeline_whose_program_is_frozen` | The displaced program no longer gets the line that waited | The same name, with 1, 2 in place of 2, 1, 2 |
| the expected failure `test_and_from_one_whose_program_hangs_while_it_runs` | Only a limit tells hung from slow, and only `--exec` has one | `..._hangs_beyond_its_limit` |
| the expected failures `..._frozen_behind_a_socket` and `test_a_read_to_the_end_keeps_its_lease...` | Mended. A socket is refused | The same names, or nearly |
| SIGKILL in `test_a_read_that_is_terminated_leaves_only_whole_lines_in_a_file` | The kernel cuts the write | `test_a_line_that_sigkill_has_cut_has_no_newline_and_never_gets_one` |
| the last line of `the_reset_after_a_rollback_has_no_lost_confirmation_repeated` in `plain/gateways.rs` | An exclusive read that nobody confirms now fails | It follows the stream, and expects the same position |
| `corrupt_neighbours_cannot_get_an_honest_relay_suspected` in `testing/sim/tests/droppers.rs` | Mended | It no longer expects a panic, and also demands a set. The file's other tests now count sets too |

**Checked by an independent test.** Two successors were weaker, since their extra 0.5 s also applied to the lines behind the first. `test_no_old_heartbeat...` and
`test_no_command_goes_stale...` now play the old timing too. The others are as strict, or demand the refusal that replaces a wrong answer.
