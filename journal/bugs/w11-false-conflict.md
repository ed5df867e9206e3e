# W11, sequel: a displaced sender ended the rightful producer with a false conflict

**Found by** a tester of the fixes.

## How it showed

A sender that was cut off accepted a namesake's message, which was never saved. The standby saved the producer's own message under that number. When the producer's next call reached the first machine, that said
"the stream has other messages", which is false, and final in our clients. A producer that repeated its messages there, without a bookmark, was told the same.

## Cause

A call was compared with all that the sender had taken, and a difference was a conflict even if that was not saved.

## Fix

A difference from unsaved messages gives `CATCHING_UP`, and nothing is taken. Only saved messages give a conflict. A request is now also compared where it passes the last saved message, so a namesake that always has something unsaved cannot put that off.

## Test

`a_displaced_sender_tells_no_producer_that_the_stream_has_other_messages` and `a_conflict_is_told_as_soon_as...` in `recovery/clones.rs`. Both failed without the fix. The finder's case passes.

## Cost

Of two programs that race under one name, the loser hears of it one call later. In an outage it waits, and sends again, until the other's messages are saved.

**Attacked.** A tester of the fixes raced three Python producers under shared names, through kills, pauses and changes of the sender's machine. The stream bore out all 534 successes and 293 conflicts.
A call without `after` still got the false conflict (2 of 2), from [its own comparison](w11-displaced-senders-counts.md).
