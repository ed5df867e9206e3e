# W4: another stream's folder had the only copy pruned

**Found by** the review of 96a3072.

## How it showed

The receiver's disk was lost, and a backup of another stream was restored. The sender stopped, but had pruned all that its own named reader had yet to confirm.
A relative: a sender that was cut off went on pruning by the receiver's last word, although a reader had been named there since.

## Cause

The sender took `confirmed` and the receiver's limits from any grant, and both ends pruned whether or not their logs had been compared.

## Fix

An end prunes only once the logs have agreed in this life, and not after a stop. The sender's leave also ends with each new session. The receiver's outlasts
its session, since a full disk keeps the next one from beginning: a first version of the fix stalled there.

When a segment becomes due, the sender asks the receiver by the session's echo, and prunes it only on the terms that come back.

## Test

In `recovery/pruning.rs`: `a_folder_of_another_stream_has_nothing_pruned`, `a_sender_that_is_cut_off...` and `an_end_prunes_nothing_until...`, which failed without the fix, and
`a_full_receiver_is_cured_by_pruning...`, which failed with its first version.

## Cost

An end that starts while the other is away prunes nothing until they meet. Its log does not grow meanwhile. The sender prunes a round trip later, and not during an outage.

**Attacked.** With full disks at either end and every order of restarts. [Two stalls](w4-full-disk-waits-for-room.md) were found and mended. The script with stale limits passes.
