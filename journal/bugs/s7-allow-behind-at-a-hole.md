# S7: `read --allow-behind` waited for ever at a hole

## How it showed

With the sender gone and one bad sector, it printed 200 of 500 messages, and then neither ended nor said anything.

## Cause

Every reader waited at a hole for its refill, also one that had said that it does not count on a sender.

## Fix

Such a read fails once it has stood at a hole for 10 s in which nothing was refilled. The error names the positions, and where the stream can be read on.
It goes by the refill and not by the session, which stays open when a sender dies.

## Test

`a_read_that_may_be_behind_does_not_wait_for_ever_at_damage` in `plain/reading.rs`.

## Cost

An `allow_behind` reader at a hole also fails if the mesh is cut for 10 s. Other readers wait as before.
