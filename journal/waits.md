# Waits that are no queue

**In short.** A link compared each round trip with its shortest, and took any more for a queue. Jitter and the time that a datagram takes on a narrow line make waits too. `quic/waits.rs` now tells the three apart.

Figures are shares of the link. *One link* is the transport alone with a backlog, on a modelled line, from 20 to 50 s over three seeds. *Chain* is the simulated mesh of four relays over the real transports, as the mean of six to twelve seeds.

## Jitter

Where order is kept, a packet waits for the unluckiest before it, so under load all are late. No threshold on the wait can tell that from a queue. But the shortest round trip of each round zigzags, and a queue's does not.
A wait of up to 14 times the mean zigzag now lets losses count as usual.

| one link | before | 12 zigzags | and a pace by the mean round trip | 20 zigzags |
|---|---|---|---|---|
| 25 Mbit/s, 30 ms of jitter, 1% loss | 13-81% | 67-84% | 77-85% | 82-85% |
| the same with 10 ms | 22-40% | 73-75% | 75-78% | 79-80% |
| 30 ms and 5% | 4-5% | 69-71% | 70-71% | 71% |
| 8 Mbit/s, 200 ms, 1% | 14-63% | 60-65% | 38-63% | 55-68% |
| what a CUBIC flow beside it gets, at 30 ms | 78-81% | 74-80% | 71-79% | 26-48% |

What went wrong on the way:

- **A runaway.** A short queue that overflows also zigzags. Its losses were learnt as usual, which added checks, which overflowed more: at 4 Mbit/s with 10 ms of jitter and of queue, 56% of all datagrams were dropped.
  Refusing to learn while the link carries about its best left 47%. Ignoring the zigzag after a cut changed nothing. A cap on what is learnt under jitter gives 15%, and 56% of the line where it was 79%. That is the price.
  A tighter cap gave 7%, but took 30 ms with 5% loss back to a tenth.
- **The first window** of 1 MiB taught a narrow line a usual loss of 2.4%, which switched the brake off. Such a round now teaches nothing.
- **A node's other links** make a zigzag on a shared line. Taking it off the brake's waits cost a chain of 4 Mbit/s eight points. So the brake and the pace go by jitter only if it is as long as three datagrams.
- Growing quickly under jitter, as with no queue, gained nothing at 200 ms. Sparing such a link deep cuts, as a long one is spared, took the chain from 23% to 30%.

## Fairness

Our share of the line, and that of a modelled CUBIC flow, from 20 to 50 s.

| Mbit/s | round trip, queue and jitter in ms | before | after |
|---|---|---|---|
| 1 | 10, 50, 0 | 10 : 86 | 17 : 79 |
| 2 | 10, 50, 0 | 34 : 60 | 41 : 54 |
| 10 | 40, 50, 0 | 43-49 : 47-52 | 29-31 : 64-67 |
| 100 | 10, 20, 0 | 34 : 61 | 33 : 63 |
| 100 | 40, 40, 0 | 30 : 66 | 27 : 69 |
| 25 | 10, 20, 5 | 64-65 : 30-31 | 33-59 : 36-63 |
| 25 | 10, 50, 10 | 34-42 : 54-62 | 27-34 : 62-69 |
| 25 | 10, 50, 30 | 15-18 : 78-81 | 28-30 : 65-68 |
| 25 | 10, 10, 30 | 21-28 : 58-74 | 41-45 : 28-44 |
| 25 | 10, 50, 10 with reordering | 3 : 93-94 | 28-35 : 61-68 |

TCP loses most where the jitter is longer than the queue, and is never starved.

## Narrow lines

At 0.25 Mbit/s the least window was not the main cause. Copies of acknowledgements and pings took two fifths of the line. A packet of four datagrams never crossed the queue, and its connection was given up before the window was cut. Overflows were learnt as a usual loss of 30%.

| a chain, QUIC alone | 0.25 Mbit/s | the same, narrow only outwards |
|---|---|---|
| before | 26% | |
| cuts down to what was carried, no copies of acknowledgements, short frames gathered, a pace by the mean | 33% | 38% |
| and growth by a thirtieth of a datagram in a round | 37% | 44% |

- Slow growth on every line that waits and carries little left us 8% beside TCP at 2 Mbit/s, and 1 to 14% under 200 ms of jitter. It now needs evidence that long packets are slower than short ones.
- Gathering four times as long cost four points. So did allowing a datagram's own time before a wait counts as a queue.
- A pace by the mean round trip spiralled down, since a resend of 60 KB at that pace lengthens the mean. It is bounded, and such a resend now ends its connection.
- Sharing a packet's checks by a larger or smaller stall made no difference that twelve seeds could show.
- A long link that had carried little passed for narrow, and was cut to nothing. One quick long packet now refutes that.
