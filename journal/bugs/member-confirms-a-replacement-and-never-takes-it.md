# A member confirmed a replacement that it never took

**Found by** an independent test of membership and keys.

## How it showed

`published/` was full during `publish`. All confirmed, and the group stopped at the next failure.

## Cause

The group was given the old roster, and a later successful store applied nothing again.

## Fix

A member confirms only once its lasting roster is that of its charter, and applies the charter again when that becomes
so.

## Test

`a_member_whose_lasting_copy_is_damaged_or_gone_works_with_a_successor` in `crates/scree/tests/plain/withdrawals.rs`. It
covers the restored folder, and not the full disk.

## Cost

`publish` fails while such a member cannot write.
