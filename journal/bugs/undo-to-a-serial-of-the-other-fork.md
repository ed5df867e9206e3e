# `undo --to` went back to a roster that the mesh never had

**Found by** a reading of the code.

## How it showed

The mesh's serial 2 removed a relay. A restored offline CA signed its own serial 2, and was restated. `undo --to 2` went back to a
roster with that relay.

## Cause

The kept roster was looked up by its serial alone.

## Fix

It must be an ancestor of the present one, and have every issue up to its serial. Rosters of 0.4.0 cannot show that, so `restate`
drops those that came after the two copies parted.

## Test

`undo_refuses_a_serial_that_two_copies_of_the_offline_ca_have_given_out` in `crates/scree/tests/plain/forks.rs`, and
`a_fork_of_issues_without_digests_brings_no_key_back` in `crates/node/tests/offline_ca.rs`.

## Cost

The serials between the parting and the restate are closed to `undo`.
