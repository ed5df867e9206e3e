# N40: two live machines with one key stalled the stream

**Found by** a tester of the core, in a storm. The author of this fix found the last two causes, of which the check of the promises had suspected one.

## How it showed

With `fast_router = false`, a standby with the same key and a relay of its own bid beside a working sender, after pauses, restarts and disk faults. Once all had healed, nothing was saved for the 70 to 120 s that were watched,
and neither was fenced. That was in 6 of 9 plays of one seed. Nothing was lost. Stopping the standby cured it in 3 to 6 s.

## Cause

There were six. Only the second needs the ladder or spreading, which take turns with the default settings too.

1. A port took an answer from either machine for a delivery. So the receiver's checkpoint went to the older sender, which dropped it, and the newer waited for ever. Two receivers did the same to batches.
2. Relays follow the clock of one life, and each sender outbid the other's beacon at once, giving up its packets each time. Where a beacon is quicker than a round trip, neither got an answer.
3. Two senders that had both just started outbid each other's ballots, so that neither finished a handshake.
4. A newcomer that could not finish its handshake bid again as soon as its promise was withdrawn, and got twice as long. The sender that worked got no time at all.
5. The receiver barred only the last sender that had stopped, so two took turns at keeping out the current one.
6. The far end has two buffers. With three senders, the current one's could make way.

## Fix

- Each status names its session. A life of the far end that is seen to run beside the one in the session is a *twin* (`endpoint/incarnations.rs`). Statuses pass both ways, but its answers acknowledge nothing,
  count against the last link while items wait, and it signs no floor. The buffer of the one in the session never makes way.
- An earlier life's beacon is outbid at once, as before. A life that bids again is left the relays for a second or three round trips, or eight times as long if this one has no news (`guarantee/rivalry.rs`).
- The receiver remembers 16 lives that have lost the promise (`receiver/losers.rs`). One that had stopped is barred. Any other rests before it can win again: 5 s if it was outbid, 15 s if its promise was withdrawn, and twice as long each time.

## Test

In `sim/tests/meddling/twins.rs`, `items_go_to_the_sender_that_has_the_session` and `..._receiver_...` got none of 200 items without the first fix, and `two_senders_take_turns_at_the_relays_clocks` none without the second.
In `trial/tests/recovery/standbys.rs`, `two_new_senders_do_not_outbid_each_other_for_ever`, `a_sender_that_cannot_get_through_its_handshake...` and `two_senders_that_have_stopped...` saved nothing without the third.
`newcomers_do_not_displace_the_partner` is in `endpoint/inbox.rs`. The storm's seed failed in 4 of 8 plays with only the first two fixes, and in none of 16 with all.

**Attacked.** A tester of the fixes found that the 62nd start of a standby that cannot go on aborted the receiver. The working sender's patience doubled each time that it was outbid, until it overflowed.
A time now doubles only once it has been spent. `a_sender_outlasts_any_number_of_starts_that_cannot_go_on` failed without that.

## Cost

What the endpoints say to each other changes, but no packet is longer unless there are twins. Once in 65,535 sessions a twin's looks the same, and is not told apart until the next.
While a twin stays in the mesh, the ladder and spreading pause for a second in nine, or for half of the time while both have data.
A newcomer that can never finish still takes a quarter of the time, in pauses that double, until it is stopped. A takeover whose handshake needs over 5 s comes later, while the older sender goes on.

**Attacked.** Seed 9427 passed 4 of 4, and three other seeds passed. With the router off, three senders paused the stream for up to 26 s and never for good. But at bb3db6a the doubling patience had no bound, and the 62nd start of a standby that cannot go on aborted the receiver.

**Attacked.** Since that was mended, the receiver outlasted 70 starts of a standby that cannot go on, and the last still cost only 5 s.
