# Open: the sender could not read a batch that it had synced

## How it showed

Seed 9400483. The sender's disk had failing syncs, a kill and a power cut, and no rot. Its next start held 162 and 167, but not 163 to 166, which the receiver had already had.
The receiver's disk had just been emptied, so the stream stopped and named those positions.

## Cause

Not established. One guess: a failed sync loses the entry that vouches for a commit, the next record has overwritten only the last byte or so of the trailer that lay there, and the scanner
steps over that record's start.

## Fix

None yet.

## Test

`failing_syncs_and_a_power_cut_damage_no_synced_batch` in `crates/trial/tests/seeds.rs` is expected to fail.

## Cost

None.
