# Changed tests: clients

| old test | why | successor |
|---|---|---|
| `one_message_is_never_printed_as_two_lines`, in `plain/reading.rs` | it sent a payload that ends with CR as a line, and CRLF now ends a line | the same, with the same payloads and assertions. That payload goes through `--files` |
| `test_a_reader_does_not_go_on_in_a_history_that_was_rolled_back`, in `tests/test_client.py` | a reused position now needs a mark | the same, with further assertions for both clients |
| the two cases of `test_a_child_is_told_of_the_fork...` that make a new client | that works from grpcio 1.82 | the same, which now use the client. The oldest grpcio must still refuse |
