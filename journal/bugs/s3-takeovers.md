# S3: a takeover left the stream with no sender

**Found by** the review of 96a3072.

## How it showed

- A claim that relays had held back, from a clone that was long dead, fenced the only sender.
- After a takeover by `member move`, the first machine came back and fenced the standby. No packet could reach it, so neither saved anything.
- The documented way back left the stream down, and a twin at another address never got in.
- A sender that met another stream's receiver with a higher epoch was fenced on disk, and did not say that the streams differ.

## Cause

A mere promise fenced, whatever stream it was of. The guide let a standby at another address share the first machine's key, and did not take the `move` back.

## Fix

Only an agreement of the sender's own stream fences it. A sender that sees a higher promise goes on claiming, and the receiver withdraws the promise after 5 s, or twice as long as the last time if its holder bids again.
A holder that has stopped gets no further promise. In the guide a standby at another address has a key of its own, and going back is the same takeover in reverse.

## Test

`the_claim_of_a_dead_clone_fences_nobody` and `the_receiver_of_another_stream_fences_nobody` in `testing/trial/tests/recovery/standbys.rs`. In the model a dead clone's claim now outlives it.
The drill `site-lost` follows the guide at both ends, and the three `twins` drills run again.

**Open.** A twin with the same key at another address gets no items, since packets go only to the address in a charter. With a current folder it takes over and serves, but it can neither catch up nor be refilled.
It no longer [keeps out a sender that works](n40-two-senders-without-the-fast-router.md). `a_twin_at_another_address_hears_from_the_receiver` in `sim/tests/meddling/twins.rs` is expected to fail.

No fix is possible that keeps the rule that a stolen key alone attracts no traffic. To a relay, that twin and a thief of the key send the same bytes from an address that nobody has signed, and the charter's address is silent for both if the true machine is down.
Only the root key can tell them apart, which is what `scree member move` is for. The twin waits meanwhile, and loses nothing.

## Cost

A dead clone's claim holds the stream up for 5 s. A takeover at another address needs the office. The receiver's status names its stream and its last agreement.

**Attacked.** The scripts pass. A reading for replayed and held-back statuses found no way to fence a lone sender or receiver.

## Sequel: a restarted sender dismissed the current receiver

Two copies of one receiver ran, anchor included. A restarted sender met the older first, dismissed the other as that one's predecessor, and then found that it could not go on with the older.
It now dismisses a copy only once its session with the other is open. `a_restarted_sender_that_meets_the_older_copy_first...` in `recovery/admission.rs` failed without that.
