# Slow transfers: nothing is given up for being late

**In short.** The stream took a silence of 2 to 64 s for a loss, and began again from nothing. So whatever needed longer never
arrived. Both of its timeouts are gone. Items are numbered, and a tiny probe behind the last one shows a loss as a gap. A checkpoint
carries on after its giver restarts, a refill keeps all that arrives, and the answer to a flood counts however late it is.

## The problem

A review found two stoppages: a checkpoint of 24 MB at 2 Mbit/s, and one batch when only floods get through. The sender's only sign
of progress was a higher receipt, and neither gives one until its last byte. After 64 s it asked for a new session, which cleared the port.
I reproduced both in the simulator, and then read every timer and reset for relatives:

- A refill had a timeout of its own. It asked again for 8 MiB, which queued behind the first 8 MiB, and those were ignored when they came.
- So it did when a write failed, and it also dropped what was on its way when a reader waited further on.
- A checkpoint began again whenever its giver restarted.
- The port ignored the answer to a flood that it had forgotten, which it does after 6 s.

## The options

Only the last was built.

| option | why not |
|---|---|
| a longer timeout, or one that doubles for ever | it still throws away what has crossed, each time that it runs out |
| count the port's acknowledged bytes as progress | an outage still looks like a loss |
| no retransmission in the stream at all | the port can lose an item with both ends alive: a packet that does not open is still reported as arrived. The stream would also stop being live over any channel, which its simulation relies on |
| the port reports each delivery, and the status passes that on | no timer at all, but an event for every acknowledgement, and more statuses |
| **number the items, and probe behind the last** | chosen |

It is TCP's tail loss probe. The port keeps order, so a probe that arrives after a gap proves a loss, and one that is late proves
nothing. Probes that queued would grow with an outage, and a backoff without limit would make a real loss wait as long as the outage before
it. So the port takes a probe only when it holds nothing else. The status counts items only when a probe comes: a running count would change it
before each sync, and end the acknowledgement's wait for the receipt.

## Results

Simulated, one seed each, on a lone path. Times are the longest wait of a message. All but the first are in `testing/sim/tests/trickle.rs`.

| case | the bytes alone need | before | after |
|---|---|---|---|
| empty receiver, 24 MB checkpoint, 2 Mbit/s | 96 s | not in 585 s | 109 s |
| the same, 2.4 MB at 0.2 Mbit/s | 96 s | not in 177 s | 124 s |
| 7.2 MB at 2 Mbit/s, and the sender restarts every 20 s | 29 s | not in 72 s | 35 s |
| the same toward an empty sender, and the receiver restarts | 29 s | not in 72 s | 51 s |
| a batch of 128 KiB, by floods alone | | not in 299 s | 196 s |
| a batch of 1 MB at 0.2 Mbit/s, links up for 20 s in 100 | 39 s up | not in 599 s | 214 s |
| a refill of 4.6 MB at 0.5 Mbit/s, until it is read | 74 s | not in 600 s | 97 s |
| floods alone, with a round trip of 8 s | | not in 400 s | saved |

Restarts cost the same. With 24 relays and 10,000 messages a second, the longest gap was the same to the millisecond on three seeds, for
either end on its own disk or an old one. At 40,000 a second, a reader near the end of the hole of an old receiver got its first
message after 136 to 250 ms before and 136 to 259 ms after, with medians of 193 and 190 (16 seeds).

## What I got wrong

- My first test of floods alone used a `sinkhole`, which drops floods that bear payload. It failed before the change and after, for a reason
  that had nothing to do with it. The test now uses a relay that drops every packet and passes every flood.
- One seed of six made the waiting reader 44 ms slower. I blamed the refill's credit, which a skip no longer renews, and doubled it after
  each skip. On 16 seeds that changed no figure, so I took it out.
- The refill's first test gave 4 MB 96 s. It passed by 2 s, and missed by 0.7 s once another change had added 8 bytes to each refill. Nothing was sent twice:
  I had left out the framing, which is an eighth with one message in a batch, and the limit timed the router. The test now checks that the port's queue never
  grows, and takes its limit from the bytes and half of the path.

## What is left

Four tests in `trickle.rs` failed at the time, and were marked so ([one still does](bugs/g9-extreme-links.md)): [the cases as they were first written](changed-tests.md#twins-losses-and-slow-transfers).

- **From the receiver to the sender, narrow paths are used badly.** A checkpoint got about a third of 0.5 Mbit/s, and 400 bytes a second of 0.2 Mbit/s.
  It adds up, but slowly. The idle sender sends some 30 scouts and empty packets a second, whose answers share the way. Holding its scouts back
  gave 3 KB a second, so they are not the only cause, and I did not keep that.
- Links with a round trip of 4 s carried no handshake in 600 s. Nor did floods alone cross ten links of 1 s each in 200 s.
- Live messages could queue behind 8 MiB of refill, which is 11 minutes at 0.1 Mbit/s. That was [mended later](bugs/s2-refill-holds-up-stream.md).
- A restart loses the item that was crossing, at most 1 MiB. If it is the taker of a checkpoint that restarts, the checkpoint begins again.
