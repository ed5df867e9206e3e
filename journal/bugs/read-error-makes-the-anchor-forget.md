# A read error made the receiver's anchor forget saved messages

**Found by** the stream simulator's mishaps, in about 1 of 1,000 seeds.

## How it showed

A single receiver started on an empty folder and saved five messages, which it then failed to read. Afterwards its anchor no longer
had them. Once both ends had restarted, they stopped as `Unvouched`, though neither anchor had been touched. Had the sender's anchor been
lost as well, no stop would have named those messages.

## Cause

An old folder joins the session's generation only after its first commits. That step cut the anchor's note back to the last position
that the log held, as it must for a rollback. A position that had just failed to be read did not count as held.

## Fix

What was noted in the generation that the folder joins is never cut back.

## Test

`a_read_error_makes_no_anchor_forget_what_was_saved` in `groups/anchors.rs`.

## Cost

None.
