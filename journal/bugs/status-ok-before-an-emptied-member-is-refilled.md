# The status was good before an emptied member had anything

**Found by** an independent test of the groups.

## How it showed

A tight poll got 0 in 8 of 8 replacements, before anything was copied. `status-says-ok-for-an-empty-member` showed the same.

## Cause

There were three. The leader kept the last incarnation's profile, a member without a snapshot said that it missed nothing, and no profile at all passed too.

## Fix

A profile counts only for the incarnation that gave it. A member gives no count before its snapshot is stored and its log searched, and says how far it has synced. No profile is a warning. `scree status` uses only profiles that answer its own question ([fresh status](../fresh-status.md)).

Positions that the leader knows to be lost no longer count as missing at a follower, which had kept `member_refilling` standing for ever.

## Test

`an_emptied_member_has_the_stream_at_the_first_good_status` in `crates/scree/tests/plain/verdicts.rs`.
