# A needless overrule gave up a note that could not be read

**Found by** reading, among the suspected siblings of passing read errors.

## How it showed

In a story. A sender had an unspent order, and its anchor gave read errors at the next start. It went on without its note of how far the stream had gone.

## Cause

Any order let a start discard any error there.

## Fix

Only an order that has itself found the note lost does. Otherwise the start waits, and then fails with that remedy.

## Test

`an_order_for_something_else_gives_up_no_note_that_cannot_be_read_later` in `recovery/damaged_anchors.rs`.

## Cost

None.
