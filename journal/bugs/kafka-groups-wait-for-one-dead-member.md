# Kafka groups waited for one dead member

**Found by** an independent test of the Kafka front end.

## How it showed

While the mesh was down the receiver's leader restarted, and later its successor died. The stream went on, and no group was served.

## Cause

A member became current only through a leader that had heard the sender.

## Fix

The members bring each other up to date without the sender. Clients still wait for it.

## Test

`members_become_current_without_the_sender_so_that_one_may_then_die` in `crates/kafka/src/groups/coordinator.rs`.
