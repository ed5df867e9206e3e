# S7: `read --allow-behind` waited for ever at a hole

**Found by** the review of 96a3072.

## How it showed

With the sender gone and one bad sector, it printed 200 of 500 messages, and then neither ended nor said anything.
With the damage after the last checkpoint, it printed what came before and exited 0.

## Cause

Every reader waited at a hole for its refill, also one that had said that it does not count on a sender. A start takes recent damage for the end of the log, and a read
knew no better.

## Fix

Such a read fails once it has stood at a hole for 10 s in which nothing was refilled. The error names the positions, and where the stream can be read on.
It goes by the refill and not by the session, which stays open when a sender dies. A read that ends at recent damage fails at once, and names what is cut off.

## Test

`a_read_that_may_be_behind_does_not_wait_for_ever_at_damage` and `a_read_that_may_be_behind_does_not_take_recent_damage_for_the_end`
in `plain/reading.rs`.

## Cost

An `allow_behind` reader at a hole also fails if the mesh is cut for 10 s. Other readers wait as before.

**Attacked.** The script passes. With a mark beyond the receiver's end such a read [still hung](w8-waits-with-a-mark.md), which is mended.
