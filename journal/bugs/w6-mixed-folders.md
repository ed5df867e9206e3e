# A folder from several times made pruning early

**Found by** a developer, while working on a related bug.

## How it showed

Both were found by reading, and then shown by tests.

- Both ends were rolled back, and the receiver's slow backup held a confirmation from after its log. New messages at those positions counted as confirmed.
- A hidden segment of a dead branch counted towards `keep_bytes`.

## Cause

A confirmation was compared with the stream's end only when it was made. The size took every segment for saved messages.

## Fix

When the logs agree, confirmations are cut to the stream's end. Hidden segments do not count.

## Test

`a_confirmation_beyond_a_rollback_releases_no_new_message` in `recovery/mixtures.rs`, and `a_hidden_segment_does_not_count...` in the log's tests. Each failed without its fix.

## Cost

None.

**Attacked.** The same backup with [a later floor](w6-floor-beyond-a-rollback.md) lost a new message, which is mended. By reading, a cut confirmation reaches the disk only at the next
tending, so a crash before that would let it cover what was saved in between.
