# A timeout blamed a sender that had accepted the command

**Found by** an independent test of the clients.

## How it showed

The sender had restarted while a producer was idle. Much later, with the receiver away, the timeout said "the sender does not answer".

## Cause

The last obstacle was cleared only when more was saved. The same held for a full window, also in the Kafka front end.

## Fix

An answer without a refusal clears it if it ends a cut, accepts more, or leaves nothing unaccepted. Any answer would not do, since a sender with a full disk still answers a call's first request.

A message with a reserved header, or a null one with a payload, is now refused by `send` itself. It used to end the producer.

## Test

`test_a_timeout_does_not_blame_a_sender_that_has_come_back` and the next, in `tests/test_obstacles.py`.

## Cost

None.
