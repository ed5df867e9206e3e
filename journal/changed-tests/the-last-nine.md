# Tests that changed with the last nine fixes

[The fixes](../the-last-nine.md) changed these tests. A reader who wrote none of them compared each with its old form, by reading.

| test | change | as strict? |
|---|---|---|
| `test_a_line_is_taken_back_when_the_lease_is_in_doubt...` | Its program confirmed each line, since the read now waits for that after a restart | **It was looser.** Once 1 and 2 are confirmed, even a read that has lost its place goes on with 3. It now confirms only when the read says that it waits, which is after the new lease has begun |
| `either_end_gets_back_the_last_cases...` | The receiver sends one note in a quiet day, where it sent none | Looser by that note, which is the design. The count is still exact, and the demands on the cases are the same |
| `test_a_send_that_has_slept_through_an_unseen_outage...` | It replaces an expected failure | Stricter than what ran, but **narrower than the old demand**, that a send of any sleep is not overtaken. No test is left for that remainder |
| `so_do_those_that_it_has_listed_once_the_status_or_a_drain...` | The same | **Narrower**: the machine goes only when it may. It no longer wipes the sender, but keeps it stopped, which shows as much. No test is left for a machine that goes under the warning |
| `nor_does_one_whose_charter_overwrites...` | It goes through the start's notes | Yes, for a node that has started once under this version. One that has not is no longer tested |
| `test_no_command_goes_stale_in_the_pipe_of_a_read_that_is_stopped` | An empty pipe and a killed read, in four cases | Stricter |
| `test_nor_does_a_pipeline` | Both outcomes of the wait | Stricter. The old assertion stands word for word |
| `a_plain_producer_that_asks_anew...` | It demands the refusal, and that a bookmark passes | Stricter |
| `plain/rollbacks.rs` | A script, ported with `--exec` | It demands that the store equals the stream. It was never seen to fail, so it guards the remedy and does not prove the old bug gone |
