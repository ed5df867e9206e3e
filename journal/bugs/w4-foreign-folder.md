# W4: another stream's folder had the only copy pruned

## How it showed

The receiver's disk was lost, and a backup of another stream was restored. The sender stopped, but had pruned all that its own named reader had yet to confirm.

## Cause

The sender took `confirmed` and the receiver's limits from any grant, and both ends pruned whether or not their logs had been compared.

## Fix

An end prunes only once the logs have agreed in this life, and not after a stop. The sender's leave also ends with each new session. The receiver's outlasts
its session, since a full disk keeps the next one from beginning: a first version of the fix stalled there.

## Test

In `recovery/pruning.rs`: `a_folder_of_another_stream_has_nothing_pruned` and `an_end_prunes_nothing_until...`, which failed without the fix, and
`a_full_receiver_is_cured_by_pruning...`, which failed with its first version.

## Cost

An end that starts while the other is away prunes nothing until they meet. Its log does not grow meanwhile.
