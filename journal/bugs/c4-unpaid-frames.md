# C4: frames make an endpoint hold memory that no quota counts

**Found by** somebody who tried to break an earlier fix.

## How it showed

A connection that had once had 5,000 calls kept 3.5 MB after they had ended, and paid 224 KiB. 600 calls with padded headers took the sender to
176 MiB, and paid 24. Calls with oversized headers were not counted at all, and a client that took no answers had the kernel keep 4 MiB. The first
and the last could be repeated on some thousand connections. Also, a call with 12 KB of metadata was refused, which 96a3072 took.

## Cause

A call was counted only once HTTP/2 handed it over, and only until it ended. HTTP/2's tables never shrink. A call's path, and any path in
HPACK's table, holds on to the whole buffer that it came in.

## Fix

A toll (`endpoint/service/admission.rs`) reads each frame's head first, and charges for calls, for the most that were open at once, and for the buffers
that the table can hold until the client has emptied it, as the endpoint's settings now ask. A call keeps a copy of its path and two headers. The
kernel takes no more once 64 KiB are unsent. Headers may have 16 KiB again.

## Test

`frames.rs` in `crates/scree/tests/plain`. All six failed before.

## Cost

Requests' headers are no longer compressed by a table. A connection with one call pays 10 KiB more. A connection is closed after 256 frames
that earn a reset, where it was 1,024; that bound has no test. Speed was not measured.

**Attacked.** The toll's parser was read against `h2`, and no disagreement was found. One connection of grpcio and one of Node's `http2` each outlasted pings, 13,000 short calls, 400 that the
sender ended while they sent, and 1,000 that were cancelled. [Calls that were cancelled at once](c4-cancelled-calls.md) did break it. A client that never says that it has emptied its table pays for 108 buffers, which is
108 MiB once it has sent a frame of 256 KiB (reckoned). No such client was tried.
