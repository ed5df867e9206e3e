# The status was 0 while a growing receiver still ran alone on the only copy

**Found by** an independent test of the operator's tools.

**How it showed.** The sender kept less than a single receiver. Once that receiver's growth was published, the scan and both statuses passed. Replacing its disk then lost 816 of 1,000 saved messages.

**Cause.** The status went by the charter, which already named a group. `restart_needed` was silent while the machine served alone.

**Fix.** That finding is a warning from the growth until the restart, and the far end's status quotes it. The receiver names what only it keeps for as long as it runs without its group.

**Attacked.** An independent test lost the messages in two more ways: with a receiver that restarted on an empty folder and went on alone, and with a growth that only the sender knew of.
So the warning now goes by how the process runs, and the sender by the receiver's incarnation, which names a term only in a group. `what_only_a_single_receiver_keeps...` and `a_lone_end_that_loses_its_disk_after...` show both.

**Test.** `neither_ends_status_is_good_while_the_original_machine_still_runs_alone` in `crates/scree/tests/plain/procedures/growth.rs`. The original script now stops at the status, which it expects to be 0.

**Cost.** None. The manual already said that the status waits for the restart.
