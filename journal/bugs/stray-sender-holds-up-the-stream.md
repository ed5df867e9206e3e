# A stray sender held up the stream and sent readers away

**Found by** the simulator.

## How it showed

A second sender started with a copy of the current anchor and an abandoned folder, or with another stream's. The stream stood for 5 s, and all reads failed as stopped.

## Cause

The receiver cannot tell it from its own sender on the wrong folder. The true one waited 5 s for its rival's handshake, which had already ended in a stop.

## Fix

The receiver's status says that the session has stopped, and a sender that has served then bids again after 100 ms. Readers hear of a new sender's stop only after 2 s.

## Test

`nor_does_that_of_one_with_a_copy_of_the_anchor` in `recovery/histories.rs`, which was an expected failure.

## Cost

The stream still pauses for two handshakes, during which the status shows the stop. If they take over 2 s, readers are still sent away.
`nor_does_that_one_beside_a_sender_that_is_slow_to_claim` is expected to fail. Until the true sender is heard, the receiver has the same bytes as if that one had stopped, so any patience can be too short.
