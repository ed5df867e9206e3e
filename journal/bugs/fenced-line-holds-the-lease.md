# One fenced command stopped both gateways for good

**Found by** an independent test of the clients.

## How it showed

The plant refused a displaced holder's command, so its program printed no mark. When the lease came back, the read renewed it and gave out no line.

## Cause

The old token's mark was still owed, and counted against `--batch`.

## Fix

A lease as a new holder closes all earlier lines. Their marks are still taken. A new holder is told by the end of its token, since a restart changes only the front,
and closing lines then could skip a command.

## Test

`test_a_line_that_was_fenced_holds_up_no_later_turn` in `tests/test_leases.py`. It failed without the fix.

## Cost

None.
