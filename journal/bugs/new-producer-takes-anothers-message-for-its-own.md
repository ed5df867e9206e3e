# A new producer took another's message for its own

- **Found by** an independent test of the clients.
- **How it showed.** Two programs had one name. The later one's equal command was called saved, and never delivered.
- **Cause.** Only the first answer was checked for a used name.
- **Fix.** Every answer is compared with what the producer has sent. Equal messages that both send within one round trip still count as one.
- **Test.** `tests/test_obstacles.py::test_a_name_that_is_taken_later_is_noticed`
- **Cost.** None.
