# C7: a stolen key used up the epochs

**Found by** the review of 96a3072.

## How it showed

A thief of the sender's key bid epoch 2^64 - 1. After `rekey`, `retire` and restarts, the true sender stayed `catching_up`.

## Cause

The receiver promised any epoch, and the sender outbid any that a status named. No bid is above the last one.

## Fix

Each end ignores an epoch beyond 2^40 for each serial of its own charter, unless it is within 256 of its own. Retiring a key raises the serial, so the true ends can outbid whatever the thief reached, and so can a standby that has
never run. A bound on each leap alone would have shut that standby out. The 256 are for a new root key, whose serials begin anew.

## Test

`a_thief_of_either_key_cannot_use_up_the_epochs` in `testing/trial/tests/recovery/standbys.rs`.

## Cost

None in speed or format. After a theft of an endpoint's key and then a change of the root key, a standby with no anchor may need `scree member renew` until the serial has passed the old one.

**Attacked.** The script passes. By reading, a thief can also make the receiver's anchor run ahead of both folders. The stream then stops, and names `--overrule` as the way on.
