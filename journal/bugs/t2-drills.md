# T2: drills that failed

**Found by** the review of 96a3072.

## How it showed

Five of the 35 drills failed, and three more on busy cores.

## Cause

Two sieges looked for words that the log no longer had, and two `twins` drills expected a twin at another address to get in. `shown-not-saved` and those on busy cores waited in vain
for a refill, because of [G3](g3-slow-router.md), [S2](s2-refill-holds-up-stream.md) and [W6](w6-early-pruning.md). Nothing ran the drills, so nobody saw that.

## Fix

The stale drills were [changed](../changed-tests.md), and those three bugs mended.

`shown-not-saved` then still kept to 24% of its 80 Mbit/s, for two reasons.

- Its links get their delay after the first packets. The router had learnt 0 ms for each, raised that to some 120 of the true 200, and took the rest for a queue. That was just the queue that a full link
  is allowed, so the windows stood still. Any link that becomes about twice as long under load did that. The router now drains a standing queue for a moment, and takes a wait that does not fall for the link's length (`router/drain.rs`).
- The lab's link was not as wide as it said. It left all but 256 KiB of the bytes on the wire in the kernel, whose buffer overflowed, so that loopback stalled for 200 ms at a time. That gave 3 MB/s,
  and the drill still failed with the router mended. The lab now holds what fills the link.

CI plays five drills. Each passed 13 times of 13 on three overloaded cores, in at most 47 s in all, where any one wait may take 90.

On those cores `twins-on-shared-links` failed once in 13 plays. The check of the promises traced it, and the drill's premise was wrong. A relay hears any call until it has a second in that name and has asked at the charter's address.
The twin started before the sender had called each relay, got in at one, and rightly took over. The drill now keeps the receiver paused until the twin has been found out ([changed tests](../changed-tests.md)).
It then still failed now and then, by [a bug in the relays](n44-dropped-inquiry.md).

`shown-not-saved` also failed on crowded cores, in the refill of the sender, at about 2 MB/s. The router's buckets kept only two packets' time, so a node that woke late lost its pace.
While data waits they now keep what it has overslept, up to a sixteenth of the round trip (`router/budget.rs`).
`a_backfill_of_the_sender_gets_a_third_of_a_long_path_although_nodes_wait_for_a_core` in `sim/tests/progress/backfills.rs` has waits of 20 ms, and failed without that.

## Test

The drills; [the promises](../promises-by-number.md) have their latest results. `a_link_that_becomes_twice_as_long_is_filled_again` in `sim/tests/narrowing.rs`, and
`a_long_wide_link_takes_what_fills_it` in `lab/src/wire/tests.rs`. Both failed without their fix.

## Cost

A link that stays full is drained every 15 s or 24 round trips. One simulated path of 40 Mbit/s and 600 ms carried 33.6 Mbit/s, against 34.4.
