# kafka-python stayed at an evacuated sender

**Found by** an independent test of the Kafka front end.

## How it showed

After the runbook's steps, its next record expired, though it had both addresses.

## Cause

Once it has had metadata it calls only the brokers in that, and it ignores an empty list.

## Fix

Only the old sender can name the new one, and it stops before the move is published. So the runbook now has each sender list both in `brokers`. Without that step no server can help:
`least_loaded_node` draws only from the last list, nothing starts a second bootstrap, and the old machine is off by then. The charter has no Kafka addresses, and is signed too late anyway.

## Test

The first case was played again with that step, and the record was saved. No code has changed. The script among the open bugs leaves the step out.

A second reading of kafka-python 3.0.13 agrees. It has no rebootstrap, and only integer ids from a metadata answer are ever dialled, so no answer can point it back at its own list.
