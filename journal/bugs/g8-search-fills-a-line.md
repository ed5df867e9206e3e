# G8: the search fills a narrow line, or the way back (fixed down to 0.5 Mbit/s, one long gap below)

**Found by** the review of 96a3072.

## How it showed

All simulated. A sender with a line of 0.5 Mbit/s that is not stated, among scapegoats, had gaps of 34 and 45 s. At 0.25 Mbit/s it saves 1%.
A sender that gets 30 MB back over links of 0.5 Mbit/s, while it sends, saved 6 to 58%, with no attacker. One that lost its disk among scapegoats had gaps of over 30 s on some seeds.

## Cause

1. Classes of up to 16 Mbit/s search without credit, and on a shared line nothing put class 0 ahead of their packets. All of the origin's own links were struck, and the turn ended as if there were no path.
2. With data both ways, each packet costs the way back two frames, which wait behind the other end's data. A flow that failed started again with empty packets, so the end that had fallen behind spent its share on those.
3. A confirmation that had waited behind the other way's data was taken for the link's own round trip. That window then kept as long a queue itself.
4. After a restart, all that lay on the disk or came again from the producers counted as offered in one instant. The fast router wrote 9 MB to links of 1 Mbit/s.
5. A cold ladder searched for a path, slowly, while the far end's data was coming in over it.

## Fix

1. A packet without credit leaves only by a link of the origin that has no queue. A neighbour that feigns one keeps the search off no link but its own. The packets under way were already bounded by the size of the mesh.
2. A class with credit starts at full size on a path that is delivering.
3. A frame does not count as alone if data came the other way meanwhile.
4. A backlog of over 2 MB at once starts as slowly as one after a pause.
5. The path of the far end's large packets is a hint.

The line of 0.5 Mbit/s now gives 64 to 70%, with gaps of 14 to 24 s, on four seeds. The links used both ways give 47 to 60% on eight.

Tried and not kept:

| change | result |
|---|---|
| the idle round trip rises only after four lone frames in a row | a neighbour that begins to confirm in bunches stopped the stream |
| the search waits only while no link at all is prompt | no gain, and a gap of 30 s on one seed of six |

**Still open.** At 0.25 Mbit/s the fast router's probes and trials have a least rate that is more than that line, and a cold ladder that is held to the line does not find the path within its turns. Under 1% was saved.
[Spreading](g4-stolen-keys.md) now saves 65%, but the first turns leave the line so full that **the first message takes 37 s**.
A trace shows the router writing 1 MB in its first 10 s, of which its resets discard nine tenths. The model of a line still charges for those bytes, and passes only short frames until 35 s.
With a model that does not, the gap was 28 to 33 s on eight seeds, so the model was left as it is. Holding packets off a link of the origin that has a backlog gave 29 to 38 s, and was not kept.
Behind a real kernel's queue of 250 kbit/s and 50 ms the stream began after 24 and 32 s, and after 31 s with a queue of 500 ms. **But spreading carried only 25 to 45% of the line, the other layers next to nothing, and a gap reached 44 s.**
The lab's own channel shared that line, and the cores were crowded. Much of it is [QUIC on a full line](g8-quic-overruns-a-line.md).
Cutting the search to ten trials a second once the line shows as full left the gap at 32 to 36 s, and was not kept. Over the real transports it is 31 to 33 s, with 45 to 49% of the line.
A sender that loses its disk among scapegoats at 1 Mbit/s has under a third from 70 s later on 3 seeds of 12, where it was 6, since the fast router keeps the turn with a trickle.

## Test

In `sim/tests/progress/lines.rs`: `the_search_leaves_room_on_a_line_that_is_not_stated`, `narrow_links_are_used_both_ways` and `a_sender_that_loses_its_disk_among_scapegoats_goes_on`.
The second failed without 2 or 3, and the third without 4 or 5. `a_narrow_line_that_is_not_stated_is_used` is expected to fail.

## Cost

Among 60 scapegoats at 4 Mbit/s, a cold ladder took 20 to 42 s to get going on eight seeds, and before 21 to 32 s. A backlog takes some ten round trips to reach the full rate. No format changes.

**Attacked.** Unstated lines of 0.5 and 1 Mbit/s at either end kept 58 to 74% under three gangs, with gaps of 13 s at most (simulated). A first link that lengthened to 600 ms kept 65%.
