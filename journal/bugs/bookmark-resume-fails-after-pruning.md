# A producer that waits for each message cannot resume after pruning (partly open)

**Found by** an independent test of the producers.

## How it showed

A producer had saved 15 messages, and stored its bookmark at 10. After the sender had pruned them, each restart resent message 11, waited,
and was refused with `UNVERIFIABLE`.

## Cause

The stream keeps a producer's checksum only at its last message. To verify an earlier one takes the messages between.

## Fix

Such a producer waits at the same numbers in each run. So the sender remembers its last 1,024 counts at which all was saved, for 512 names (`endpoint/src/pauses.rs`), and compares with those.

They are in memory, so the stop remains if the sender has restarted or failed over too. In the checkpoint they would add megabytes to what crosses the narrowest path in a recovery,
and a file of their own could be of a history that was rolled back. Calling message 11 saved without a comparison could be false.

In Rust, a ticket waited for ever in that case. The producer now fails once nothing more has been given for 10 s.

## Test

`test_a_producer_that_waits_for_each_message_resumes_after_pruning` in `tests/test_obstacles.py`, and the test after it. With a restart,
`tests/open_bugs/producers/bookmark-resume-fails-after-pruning.py` is expected to fail.

## Cost

Up to 24 MiB at the sender.
