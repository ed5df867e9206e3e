# N10: another stream's receiver fenced the sender

**Found by** the check of the promises.

## How it showed

The receiver got another stream's folder, with a higher ballot. The sender was fenced, and stayed so after that folder was emptied.

## Cause

The sender held any higher ballot against its own, whatever stream it was of.

## Fix

The receiver's status names its stream. The sender outbids another stream's ballots, and both ends then stop and say that the streams differ. It is part of [S3](s3-takeovers.md).

## Test

`the_receiver_of_another_stream_fences_nobody` in `testing/trial/tests/recovery/standbys.rs`.

## Cost

The stream's name in the receiver's status.

**Attacked.** The script passes. A reading with the wrong folder at either end, and an empty one at the other, found nothing.
