# N44: a thief that called just after an inquiry was never found out

**Found by** the check of the promises.

## How it showed

The drill `twins-on-shared-links` waited in vain for the twin to lose its neighbours, in 2 of 20 plays. With the data in memory and cores to spare, the twin starts sooner, and most plays failed. No answer was wrong.
One relay had accepted the sender's call and the twin's within 0.1 s. After 30 s both were still open, although [the protocol](../../crates/mesh/README.md#links) has it inquire when cookies conflict.

## Cause

Inquiries about one neighbour are at least 0.1 s apart, and one that came too early was dropped. The sender's restart had just caused one. The twin's call was let in all the same, and nobody called again.
So a thief could also call, be closed, call again at once, and stay.

## Fix

An inquiry that is too early waits for its time, unless a voucher comes first (`net/src/peers.rs`). The drill is unchanged.

## Test

`a_thief_that_calls_just_after_an_inquiry_is_found_out_by_the_next` in that file failed without the fix. In alternate plays of the drill, the twin was still heard after 30 s in 9 of 12 before, and all 12 passed after.
So did 68 more. On starved cores the twin starts too late for the bug, and another 12 plays, cut short at 30 s, had all found it out.

## Cost

At most one more inquiry after a burst of calls. Their rate has the same bound. An inquiry that gets no answer is still not repeated until the next call.

**Attacked.** Twice, a relay got thousands of calls in bursts, with the sender's pass and random cookies, through over 120 reloads and 32 restarts of the ends. Sends took 0.3 s at most, and all were read. The relay used up to 5% of a core, grew by 1.3 MB, and kept no more files open afterwards.
A neighbour that never answered got 57 inquiries in 6 s, and none from 0.5 s after the last call. A dead one, or a wrong address, caused no busy loop. Calls over QUIC, a crowd of names, and a reload that removes the neighbour were not played.
