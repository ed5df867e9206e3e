# A healthy gateway lost its lease with a command in hand

**Found by** an independent test of the clients. A review of the causes predicted the other two ways.

## How it showed

After one clean restart of the receiver, the standby began the command that the holder was working on. It took a heartbeat in the holder's pipe.
A read that was refused, or that kept failing, did the same, and so did a pipeline's exit after 30 s of waiting for a confirmation.

## Cause

The library dropped the lease whenever a `Read` failed, and took it again only while it was asked for events. An unread heartbeat filled the batch, so it was not asked.

## Fix

`Reader::keep_lease` keeps the renewals going through any failed read, and [the ledger](../the-ledger.md) turns it on while a line is open. The reader is asked whenever no message waits.
A pipeline cannot tell when a line is done, so `--exclusive` now needs `--exec`.

## Test

`test_a_slow_command_keeps_the_lease_through_a_restart...`, `test_and_through_reads_that_fail_until_it_is_done`, `test_and_through_a_final_refusal` in `tests/test_leases.py`. They failed without the fix. The ledger's simulation checks each takeover.

## Cost

Exclusive pipelines are refused. `read | PROGRAM | scree confirm` becomes `read --exec PROGRAM`.
