# Tests that changed when links began to start on QUIC

[The change](../quic-first.md) deletes the rules that moved a link from TCP, and replaces the parity and the window. Paths are under `crates/net`.

| old | why | successor |
|---|---|---|
| all of `select/{choice,loss,cramp,retreat,overrun,dual}.rs`, with the expected failure `a_hold_ends_soon_after_a_spell_of_heavy_loss` | Their rules are gone | `select/fallback.rs` |
| `a_link_moves_to_quic_once_one_end_sees_loss`, `a_long_link_that_tcps_buffers_hold_back_is_dialled_over_quic` | Likewise | `a_link_takes_tcp_where_udp_goes_unanswered_and_quic_once_it_is_answered` |
| `a_lossy_link_stays_on_tcp_where_udp_goes_unanswered` | Likewise | `frames_cross_a_link_on_which_udp_stays_blocked` |
| `a_link_goes_back_to_tcp_where_udp_is_held_to_a_trickle` | It starts on QUIC | `a_link_goes_over_to_tcp_...`, with the same policer and limits |
| all of `quic/window.rs`, with three expected failures `..._is_not_overrun` | A new window | `quic/tests/lines.rs` runs real connections, to the same bound of a quarter lost. It has one connection on a line, where two of the old had four. `narrow_lines_with_short_queues_are_used_over_the_real_transports` shares lines |
| all of `quic/sparing.rs`, `bulk_gets_its_parity_back_...`, `a_link_that_loses_a_tenth_gets_extra_checks` | Parity follows the measured loss | `quic/loss.rs`; `parity_comes_only_with_loss_grows_with_it_and_goes_with_it`; `random_loss_leaves_a_line_well_used` |
| `lost_answers_bring_extra_checks_...` | Likewise | `lost_answers_bring_checks_...`, with the same loss and limit |
| all of `quic/parity.rs` | A new format, with one packet in each group | The same file. Any loss up to the number of checks is now mended, so the tests of shares went |
| `feigned_loss_buys_few_copies` | The victim may now end the connection, and is then called anew | The same bound, for each call and in each round |
| `the_time_that_mending_takes_...` | Checks come last | The same bound |
| `unanswered_dials_back_off` | Two new paces | The same name |
| `segments_shrink_while_none_gets_through_...` | A reset that proves nothing no longer starts the count again, and two stalls bring the least size | The same name |
| `loopback.rs`, all | A free TCP port's UDP twin was now and then taken | Each star has an address of its own. `among_kept_neighbours_...` also queues its frames in one turn |
| the lab's `the_reader_can_tell_loss_from_an_outage`, and the counts of early segments in `faults/src/pipe.rs` | Nothing reads them | The same stalls are asserted. A modelled QUIC write has no check by default, so one loss stalls it |
| `a_path_of_200_relays_is_used_over_the_real_transports` | An expected failure that now holds | Unchanged, but run only with `--ignored`, since it now takes five minutes. `..._gets_going_...` plays its first 50 s |
| the fuzzer's `parity` | Reed-Solomon's tables, and a longer header | 9 MiB more heap. Its corpus is from the old format |
| the lab's `the_counts_agree_with_the_kernel` | The kernel does not count a process's datagrams | It checks the payload over QUIC, and then runs whole over TCP |
| `rented_machines_stall_and_pay_for_each_datagram` | QUIC now finds their MTU, so its sockets no longer cost half as much again as TCP's | `..._take_datagrams_as_large_...` bounds that cost. Nothing now tests the price of a lone datagram |
| `jammers_load_the_honest_links_...` | The honest relay's answers to the copies have QUIC's longer headers, and came to 6.6% | The same bounds, on payload alone |
| the lab's assertion that a datagram fits 1,500 bytes | Probes are meant not to | They are refused, as by a device |

Three expected failures are new: `the_narrowest_lines_...`, `links_with_jitter_and_loss_...` and `links_of_32_kbit_s_..._over_the_real_transports`. The first two failed before as well. **The last is a regression of the default.**

The quick model, under most of the simulator's tests, is now QUIC from the first dial. It has no window, and knows each link's loss at once. Before, clean links had a model of TCP.

## Since sessions are parked

| old | why | successor |
|---|---|---|
| `what_links_never_use_is_refused` | [Links now use](../cheap-outages.md) STOP_SENDING | The same name, with a DATAGRAM frame in its place. `quic/tests/outages.rs` has the new rules |
| `live_messages_pass_a_backfill_on_a_link_that_narrows_over_the_real_transports` | It passes on all eight seeds | The same, no longer expected to fail |
| `a_huge_mtu_puts_tcp_first_until_it_is_hampered_or_long_unanswered` | That rule is gone. So the tests with plain processes on loopback now run over QUIC | `a_link_that_has_worked_over_quic_waits_out_an_outage_and_then_dials_tcp_too` |
| `links_of_32_kbit_s_are_used_over_the_real_transports` | [Mended](../brake.md#queues-of-seconds) | The same, no longer expected to fail |
| `the_losses_of_a_full_queue_bring_no_parity` | Alone, a link no longer overflows the queue | The same line and assertions, beside a TCP flow. `a_link_that_has_a_line_to_itself_fills_it_without_loss` has the lone link |
| `the_time_that_mending_takes_is_bounded_...` | Its groups became so cheap that over half fitted the time | The same bytes and bound, in 32 pieces and checks for 7 |
