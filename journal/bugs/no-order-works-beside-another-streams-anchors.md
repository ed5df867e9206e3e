# No order worked beside another stream's anchors

**Found by** reading, and then a story.

## How it showed

Both data folders were moved to machines that had served another stream. The ends stopped and asked for an overrule, and stopped again after each.

## Cause

An order covers the stop that the anchor has stored. Another stream's anchor stores nothing until the ends have agreed, since the folder may be the wrong one.

## Fix

It keeps the folder's stops and orders in a register of their own until then.

## Test

`an_order_works_although_both_anchors_are_of_another_stream` in `recovery/overrules.rs`.

## Cost

None.
