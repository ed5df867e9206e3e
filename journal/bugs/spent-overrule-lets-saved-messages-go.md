# An overrule that was never spent accepted a later loss

**Found by** an independent test of the operator's procedures.

## How it showed

An order reached a receiver group whose stream had already resumed. A later restore of both ends then stopped nothing.

## Cause

An order covered all of a generation, whether or not the stream had stopped, and only a new generation cleared it.

## Fix

The anchor keeps what the last stop has shown: the generation, and how far the logs went. An order covers just that. A group
takes none while it runs, and each anchored status clears it. Any order still lifts the stops that name no missing
messages, such as `Unvouched` and `TooOld`, and the refusal to start on an unreadable anchor.

## Test

`recovery/overrules.rs`, and `a_group_that_has_not_stopped_takes_no_overrule` in `groups/disks.rs`.

## Cost

A takeover that also gives up messages needs two orders. The anchor's `session` grows by 48 bytes, and an order of format 4 is void.
