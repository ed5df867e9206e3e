# A producer that waits for each message cannot resume after pruning

**Found by** an independent test of the producers.

## How it showed

A producer had saved 15 messages, and stored its bookmark at 10. After the sender had pruned them, each restart resent message 11, waited,
and was refused with `UNVERIFIABLE`.

## Cause

The stream keeps a producer's checksum only at its last message. To verify an earlier one takes the messages between.

## Fix

The first fix remembered each name's last 1,024 counts at which all was saved, since such a producer waits at the same numbers in each run. They were in memory, so the stop remained after a restart or a failover.

Now each sender's folder keeps [the checksums of what it prunes](../comparing-repeats.md), and that first fix is gone. The refusal remains beyond a name's last 4,096 messages, and on a new disk.

In Rust, a ticket waited for ever in that case. The producer now fails once nothing more has been given for 10 s.

## Test

`test_a_producer_that_waits_for_each_message_resumes_after_pruning` in `tests/test_obstacles.py`, with and without a restart, and the test after it.

## Cost

See that file.
