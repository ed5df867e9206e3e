# A member that was down could not compare repeats

**Found by** an independent test of storage.

## How it showed

A follower was stopped while the others pruned, and later led. A producer that resumed at its last message got `UNVERIFIABLE`, although no disk was lost.

## Cause

A folder had checksums only of the files that it had pruned itself.

## Fix

Once its low watermark passes positions that it never had, a sender's member asks each peer for its checksums, and takes those of its own history that go further than its own.

## Test

`a_member_that_was_down_while_the_others_pruned_compares_repeats_of_that` in `groups/storage/backfills.rs`.

## Cost

Two more kinds of message between members, which those of 0.6.0 ignore. A peer gives at most about 100,000 checksums. A member that crashes between that rise and the answer does not ask again, and refuses such repeats as before.
