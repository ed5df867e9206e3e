# C2: one acknowledgement stopped an endpoint for 49 s

**Found by** the review of 96a3072.

## How it showed

A neighbour let 340,000 short answers pile up, and then acknowledged only the last packet.

## Cause

Each frame was a piece of its own in the library's queue, which finds a piece by walking all before it.

## Fix

Short frames are gathered into one piece. While 1,024 pieces are unacknowledged, only pieces of 64 KiB or more are handed over.

## Test

`unacknowledged_answers_are_kept_in_few_pieces` in `crates/net/src/quic/tests/hostile.rs`. It counts the pieces, so it does not depend on timing.

## Cost

Bodies under 4 KiB are copied once more. With 1,024 pieces under way, a short frame waits for the next acknowledgement. Not measured apart.

**Attacked.** The first case was played again with real processes, and holds. Even 1,024 pieces are dear to repeat, which is [now charged](c6-uncharged-time.md).
