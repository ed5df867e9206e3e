# Changed tests: the Python client on the Rust one

| old test | why | successor |
|---|---|---|
| `test_messages_are_still_accepted_after_a_long_wait_for_a_receipt` | it read a private constant | the same, with its value of 12 s |
| `test_a_request_that_needs_the_whole_window_is_sent_in_parts` | it held a private lock, so that all messages were there before the first left | the same. The line holds the call's first request instead |
| `test_a_forked_child_leaves_its_parents_reader_alone` | it patched a private method | the cases `del producer, reader` and `sys.exit` of `test_a_child_is_told_of_the_fork...`, where the parent goes on |
| `test_a_young_connection_that_is_merely_closed_does_not_lengthen_the_next_wait` | it drove the private `Connection` | the same, by how soon a silent line is given up after four closed ones |
| `test_a_program_exits_although_a_thread_of_grpcs_was_at_work_on_its_failed_call` | it locked grpcio's calls, of which there are none | `test_a_program_exits_with_the_error_of_a_failed_call_in_hand`, and `test_a_program_exits_cleanly_while_its_threads_are_busy...` |
| `test_a_child_does_not_hang_where_fork_support_is_switched_off` | a refusal that grpcio needed | `use(*connect())` must now work in every child |
| `test_no_thread_listens_to_a_group_during_a_fork...`, `test_the_decoys_are_renewed...`, `test_no_decoy_takes_memory...` | they checked fork handlers and decoys, which are deleted | `test_a_child_that_has_called_nothing_has_one_thread`, and the next two rows |
| `test_a_child_of_many_threads_keeps_the_stacks...`, with `LIMITED`; `forked-child-of-a-threaded-program-crashes.py` | it looked for grpcio's stacks; the bug is mended | `test_the_children_of_a_threaded_program_send...`, which has the script's program, 30 idle threads, both limits and grandchildren |
| `subprocess-aborts-beside-a-busy-gateway.py` | mended | `test_no_command_aborts_beside_readers_that_confirm_to_a_group` |
| `python-clients-abort-behind-nginx.py` | mended | `test_python_clients_outlast_thousands_of_nginxs_error_pages`. It counts 5,000 pages, where the script waited 90 s for about 4,300 |
| `test_no_thread_of_a_closed_client_is_left_at_a_fork` | it counted Python's threads by name | `test_no_thread_of_a_closed_client_is_left`, which counts the kernel's |
| the second run in `tests/run`, with the oldest grpcio and protobuf | the package needs no grpcio | a second run with the oldest protobuf |

**Checked by an independent test.** The successor of `test_a_forked_child_leaves_its_parents_reader_alone` was weaker, since a parent whose connection is cut goes on over a new one.
`test_a_child_leaves_its_parents_connections_alone` now demands the same connections. A closed client's thread may now end a moment later, which no fork depends on. The others are as strict.
