# An overrule for a lost anchor gave up saved messages

**Found by** an independent test of the core.

## How it showed

The sender lost its anchor, and was overruled for that. The receiver's machine had been restored meanwhile. Nothing stopped, and 100 saved
positions went to other messages.

## Cause

Any order lifted the stop for an end that nobody vouches for, also one that had been shown no loss.

## Fix

That stop, too, gives way only to an order that has been shown how far the logs go, and only while they go that far.

## Test

`an_order_for_a_lost_anchor_does_not_vouch_for_the_far_end` in `recovery/overrules.rs`.

## Cost

An end that loses its anchor while the other restarts takes two overrules in place of one.
