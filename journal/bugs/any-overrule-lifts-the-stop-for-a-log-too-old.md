# Any overrule lifts the stop for a log that is too old (open)

**Found by** reading, and then a story.

## How it showed

A receiver got an abandoned folder of format 1, whose place the sender had pruned, and an overrule before the ends had met. It went on
without the stop that asks whether that folder is of this history. By reading, the same holds for an anchor of another stream beside an empty folder.

## Cause

An order records the loss that it was shown, and not the kind of the stop. These two stops name no loss.

## Fix

None yet. An order would have to gather each kind that it has been shown, or two stops in a row would undo each other's orders. That changes
the anchor and the status.

## Test

`an_order_that_was_given_before_does_not_vouch_for_a_log_that_is_too_old` in `recovery/upgrades.rs` is expected to fail.
`tests/open_bugs/limits/any-overrule-lifts-the-stop-for-a-log-too-old.py` shows it on real processes, where ten abandoned messages are served.

## Cost

None.
