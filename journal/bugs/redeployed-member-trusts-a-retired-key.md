# A member that was deployed afresh trusted a retired key

**Found by** reading the fix for [a single endpoint](retired-key-counts-after-the-log-is-lost.md).

## How it showed

With its founding charter, no membership log and no relay to bring one, a member joined its group. It could have been
elected, and taken the stream from whoever held a withdrawn key of the other end.

## Cause

Members compared their own roster, and not what they trusted of the other end.

## Fix

Each tells its peers its serial and the other end's keys. After a start it ignores a peer's frames until it has heard
that, and for as long as that peer's later charter lacks a key that it trusts. `publish` needs every member's word, so
any majority has one that knows, unless most were put back together. The status says `membership_behind`.

## Test

`a_member_that_is_deployed_afresh_takes_no_part_while_it_trusts_a_withdrawn_key` in
`crates/scree/tests/plain/withdrawals.rs`.

## Cost

A member joins up to 100 ms later. One that restarts without a withdrawal that the others were given by hand waits for
its charter.
