# Old files of an abandoned history are served

**Found by** reading, as the cost of [serving old files before a gap](upgrade-hides-intact-messages-before-a-gap.md).

## How it showed

A folder of format 1 or 2 mixes files from both sides of a rollback, a gap hides the fork, and no other disk has those positions. The abandoned
messages are served, as the older program served them.

## Cause

Those formats have no writer epochs, and the hash chain cannot cross a gap.

## Fix

[Two more rules](another-streams-file-is-served-in-an-old-gap.md) use all else that is known. Such files stay hidden if one of them begins or ends with
a producer or a count that the stream never had. Each run of `scree send` has a name of its own, so its abandoned messages show that way. They also stay
hidden if the upgraded end has had verified files there.

## What no program can tell

Suppose that the same producer wrote the same numbers in both histories, and that the gap is older than the upgrade. Only the digest of the missing
batches then differs between a true log and this one, and it cannot be computed without them. Whatever hides the one also hides the other, which
loses intact saved messages after a single fault. So neither is served or called lost any more: both are [unproven](../unproven-files.md), and
the two rules guard the operator's command.

## Test

`nor_for_one_whose_counts_cannot_have_led_to_the_checkpoint` in `recovery/upgrades.rs` failed before the fix.
`old_files_of_an_abandoned_history_are_not_served_although_a_gap_hides_the_fork` failed until the trust was deleted.

## Cost

One more batch is read of each file that is to be trusted.
