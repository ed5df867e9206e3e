# G4: a gang with the keys of healed relays held the only honest path at next to nothing

**Found by** the review of 96a3072.

## How it showed

Among 60 relays, the only honest path came about when its ten relays were healed. The gang had kept their keys. After the warm-up 5% of the path was saved, with a gap of 47 s (simulated).

## Cause

A timeout's MACs are under the relay's long-term key. So a corrupt relay upstream can have any link behind a healed one closed, and the guarantee's strikes fall on the honest path.
Keys for each life, vouched for hop by hop, would not do: the first corrupt relay can vouch for keys of its own making. Only the neighbours know who is true, by the address.

## Fix

A third layer, [spreading](../../crates/mesh/PROOF.md#reliable-flooding), picks no path. Each relay passes the origin's signed chunks, in order, to every neighbour that lacks them, and the far end's signed floor comes back the same way.
It has its turn only after the router and the ladder have both fallen behind, and they are then [held to its rate](../../crates/mesh/PROOF.md#turns).

An endpoint now also passes on the far end's beacons. It follows them into spreading, and was never told if one was a replay.

## Test

`sim/tests/progress/gangs.rs`: the healed path, which saved 1% without the fix, the same among relays that leech and stuff, and after power cuts at either end.
`mesh/tests/rekeyed` rotates both ends' keys during a round, and replays a beacon. The fuzz target `spread` has a thief call in an honest neighbour's name.

Most kinds of attack answer spreading by claiming to have everything, and pass nothing on. Only `leech` and `stuff` load their links, which makes a simulation far slower.

With real processes the 60 relays saved 66% of the path, with a gap of 16 s.

## Found on review

By the author of the merge with [G9](g9-extreme-links.md). Each has a test that failed without its fix.

| what | fix | test |
|---|---|---|
| After a restart, a trickle within one large batch paid for the router's turn, and nothing was output for 34 s | until spreading has set a bar only whole items count, and the ladder's first turn has 12 s | `it_is_used_again_after_a_power_cut_at_either_end`, `a_trickle_that_completes_no_item_is_not_borne` |
| A small answer that pleads a loss bought a whole window, as often as it came | after losses in a row a feed waits for its next question | `a_neighbour_that_pleads_a_loss_in_every_answer...` |
| On a slow link the two windows held each other back, and each link spent a round trip on asking | the origin's grows faster, and a new round is sent unasked | `a_link_whose_round_trip_grows_to_four_seconds_is_used` |
| After spreading, the router filled a narrow link for half a minute | its window starts from spreading's rate | `links_of_32_kbit_s_are_used` |
| On a crowded machine a router that carried most of the stream could lose its turn after a minute | half of what was offered renews it once | `a_router_that_has_never_kept_up_goes_on_once...` |

## Cost

- **Protocol.** A beacon has a third mode, and there are two new frames. All else is encoded as before, so the links' version stays. An older relay drops the connection on each of them, carries nothing in such a turn, and works as before in the others.
  That follows from its decoder, and was not run. An older far end does the same, so a turn of spreading is lost time.
- **Bandwidth.** In such a turn every link carries the stream. With 600 real relays on one machine that was 100 to 2,000 messages a second, of 40,000. A stream that the router or the ladder keeps up with is never spread.
- **Availability.** An outage of over 26 s can end in such a turn, and the full rate then comes some 15 s later than it would have.
- **Memory.** 16 MiB for each origin, out of the guarantee's 48. No real relay was seen above 50 MiB.

## Still open: shared lines

Links that share a line each get their part of it. Where each relay of the path has eight links on one line, and its corrupt neighbours ask for everything, **8% was saved**, with no gap over 17 s. If they only claim to have it, 56%.
With a path of 14 such relays it was 5%.

[Pruned rounds](g4-pruned-flooding.md) have since mended that, unless the corrupt neighbours are also quicker with the floors. The rest of this section says why that case stays.

**The attempt.** Each relay of the path fed only three neighbours: the last to bring it a new chunk, the last to bring a new floor, and one more in turn. That is [a hub's rota](g4-hubs.md) with three seats. Among leeches it raised the 5% to 13 and 17%.
But corrupt neighbours that were merely quicker with the floors then held a path whose links shared *no* line to 2%, where it has 69% (all simulated, on one or two seeds). So it breaks the promise where that is kept, and was not taken.

**Why no choice of neighbours can work.** Let each of the path's `k` relays have a line of `C`, and `d` neighbours further on. The gang carries just under a third of `C` by its own links, whatever happens. Its relays take what they are given and answer as the true successor would,
bring each word of the far end at least as soon, and with the stolen keys say the same in the names of those further on. Then nothing that a relay or the origin hears depends on which neighbour is the true one, until the path carries more than the gang does.
For that every relay must give a third of its line to the right neighbour at once, and it can give that much to three. So a try succeeds with a chance of (3/`d`)^(`k`-1) at most, and one that fails rules out only itself.
For ten relays with twelve neighbours further on that is a quarter of a million tries, each of at least a round trip, and the gang can move the path meanwhile. What can be had without such a search is one part in `d`, which spreading approaches.

This holds for any protocol whose relays send only what the origin has signed. A relay could test its neighbours by itself with cover traffic that they cannot tell from data, but that is another system. New keys for healed relays give the path back to the ladder.

## Attacks on the fix

**Attacked.** With real processes on crowded cores, at 17df709, and every relay's key. Only corrupt relays ran changed code. Three attacks worked:

| attack | result | without it |
|---|---|---|
| On a path with a round trip of 1.8 or 3.6 s, the gang carries the first chunk of each round and its floor, and nothing else. That sets the turn's least round trip, and so its window and its length | **2% and under 1%,** for six and seven minutes, with gaps of a minute at 3.6 s. At 0.9 s it did no harm | some 70% |
| It does the same while there is no honest path. The turn then does not count as cut off, so the other layers' turns go on doubling under a bar of 750 bytes a second | a path that was healed at 400 s had **5% for over eight minutes.** A model of the turns allows 32 | over 70% from 100 s after the healing |
| No relay is corrupt. A link of 100 Mbit/s with a round trip of 200 ms falls to 0.25 Mbit/s during a turn. By reading, beacons wait behind the feed's queue until the round's lease ends | **gaps of 34 to 65 s** in 7 runs of 9 | 7 to 18 s in other turns, and 18 and 22 s at 9c99fd2 |

All three are fixed: [the first](g4-lent-floor.md), [the second](g4-stretched-turns.md) and [the third](g4-clogged-feed.md).

These did no harm: answers with any extent and serial, floods of old floors and questions, replayed beacons and rounds, and power cuts, old and empty disks and pauses at either end among relays that stuff. No answer was wrong, no node crashed, and no relay passed 56 MiB.
With relays of c69c06f on every path the stream went on, but an outage of 30 s cost 46, since the turn of spreading was lost.
