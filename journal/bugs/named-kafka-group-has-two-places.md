# A Kafka group in `readers` had two places

**Found by** an independent test of the connectors, and the first two ways by reading.

## How it showed

- A new group with `latest` skipped the backlog, and its first commit released that for pruning.
- A commit was acknowledged although its confirmation was refused.
- After an evacuation the group was refused, although its confirmation had moved along.
- After a rollback and `scree offsets --set`, its next start was refused, and nothing said why.

## Cause

The group's offset was kept in the front end's table, beside the name's confirmation, and neither followed the other.

## Fix

Before each call about such a group, its offset is raised to the confirmation, or begins there. So it never chooses an end. `--set` confirms too, and a commit fails with its confirmation.
It is then taken back. An independent test showed that a heartbeat would otherwise confirm it, once the lease that had refused it was gone.
After a rollback, a commit's confirmation brings the mark of the furthest record that was fetched since, and a commit beyond that is refused before it is stored.
An independent test had a viewer's fetch vouch for a stale commit. So only members, who have joined since, may commit beyond a rollback until plain clients are allowed.

A receiver now leaves its records with the sender whenever it has named readers. The next one makes offsets of them. After any other loss of the table the group stays refused,
since the sender's copy of the confirmations can lag.

A fetch beyond a rollback stays refused until plain clients are allowed. It names no group, and a consumer that reconnects is beyond its commit. `scree offsets` now names that step.

## Test

`test_a_group_in_readers_never_asks_for_an_end` in `tests/test_kafka_starts.py`, and `test_a_named_groups_place_is_its_confirmation_whoever_has_given_that` and the three after it in `tests/test_kafka_offsets.py`.

## Cost

A new group in `readers` gets the backlog, and needs `--set` if offset 0 is pruned. A receiver with any named reader can take up to 2 s longer to stop.
