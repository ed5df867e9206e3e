# Six bugs of the rewritten tunnel

**Found** by an independent test of the rewriting, before it was released. The test also tried curl, TLS, 8,000 successive connections, stuck readers and mixed versions, which held.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| In an outage of 2.5 s, `open 17` of a new caller came after a later `close 17`. Standing connections changed places too. | Commands waited in their sockets, one place for each connection, and callers waited apart. | Commands are read at once, and wait in one line with the openings and ends. | `test_commands_of_several_connections_keep_their_order_while_the_line_is_full` |
| Callers starved beside 200 busy connections. | The same | The same | `test_a_caller_is_served_beside_connections_that_keep_the_line_full_of_commands` |
| With 700 callers always under way, all were reset after 5 s, though none was a second old. | A caller counted from when the kernel's queue was last empty. | It counts from the look before the queue reached it. | `test_callers_are_as_old_as_their_own_wait_although_the_kernels_queue_is_never_empty` |
| Of 200 callers to a target with a backlog of 5, half were reset. | Each ignored call held all others up for the kernel's second. | The call is repeated after four round trips. | `test_a_burst_of_callers_reaches_a_target_with_a_short_backlog` |
| With a limit of 250 ms, one unanswered call could reset the open connections. | They waited 200 ms for it. | They wait a tenth of the limit at most. | `a_call_that_the_target_ignores_leaves_other_connections_most_of_their_time` |
| Transfers both ways on 500 kbit/s were reset after some 20 s. | Receipts came up to 1.4 s apart, and those gaps added up as outages. | On a line that is always slow, a gap counts only from twice the usual wait, or half the limit. Three runs of a minute then held. | `receipts_that_come_in_bursts_neither_overfill_a_line_nor_pass_for_outages` |

A second test then found that 15 short writes made a connection a transfer, which another's command passed, since each write counted 128 bytes more. That cost now counts only while over 512 parts wait. The first test in the table covers it.

**Tried and dropped.** Scaling the budget down by how late its receipts were made the model's queue longer, and the real runs did not need it.

**Open.** On a line of 250 kbit/s, a transfer is reset within seconds, as it is with 2c3666fd. So is one on 1 Mbit/s with a limit of 1 s, which 2c3666fd carries. There the mesh took 1.3 s to save the first 16 KiB,
and that now counts for the bytes behind them.
