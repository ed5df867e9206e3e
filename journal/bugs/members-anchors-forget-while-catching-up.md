# The members' anchors forgot what was output while the group caught up

**Found by** the stream simulator's mishaps, in about 3 of 1,000 seeds.

## How it showed

A receiver group on empty folders had taken the sender's checkpoint when both ends restarted. They stopped as `Unvouched`, with all anchors in place.

## Cause

Each label had the log's last position. The checkpoint's replaced that of the last message that was output, which only the log's notes then had.

## Fix

A label has the later of the two.

## Test

`a_group_that_catches_up_keeps_in_its_anchors_how_far_it_had_gone` in `groups/anchors.rs`.

## Cost

None.
