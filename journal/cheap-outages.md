# Cheap outages, and acknowledgements that wait

**In short.** A relay's CPU goes by its wake-ups, since each finds the caches cold. A quarter of all packets carried no frame, and each outage cost a handshake after several vain dials.
Now a QUIC session outlives the connection that the mesh gives up, and acknowledgements wait for the next frame unless their sender is in a hurry.

## Where the handshakes came from

I had expected the outages. In seconds 4 to 8 of a simulated `field`, 1,195 connections were given up, and 1,576 dials over QUIC were for links that had had one. But 2,293 were for links that had not:
the router's probes and spare exits keep reaching new ones among 18,600. That part falls only as the mesh gets connected, or if the router touches fewer links.

## Options

| for outages | why not |
|---|---|
| The mesh does not give up a silent connection | Packets that have long gone another way are sent after the outage. And nothing notices a neighbour's restart |
| TLS resumption | It saves the signatures, which are a third of a handshake. Vain dials, padding and flights stay |
| A cheap probe, and a handshake once that is answered | Still one handshake for each outage, and one more round trip |
| QUIC's stateless reset for a restarted callee | Strangers would get answers, and its key would have to come from one that can be stolen |
| **Reset the streams and keep the keys** | Chosen, and the only one built. The mesh sees no difference, and a knock passes the same admission as a call |

A link that has worked over QUIC now waits 3 s, not 250 ms, before TCP is dialled too. That is the price where a firewall begins to block UDP.

[An earlier try](quic-first.md#cpu) at late acknowledgements cost narrow lines a quarter, since they are clocked by them. So now each packet says whether its sender is in a hurry: its window has been cut or is half used, or it loses much.
Otherwise a dialler waits up to 225 ms, which is longer than the pause between pings. The price is that a lost answer with no copy and nothing behind it is resent after 250 ms, not 35.

## Figures

Simulated `field` (seed 70001) on `host32`, one run of 12 s each. The counts are of seconds 4 to 8. The second run also has [parity from the start](parity.md). The three changes were not run apart, but each count belongs to one.

| | change | before | after |
|---|---|---|---|
| dials over QUIC, and over TCP | parking | 3,869 and 856 | 1,639 and 145 |
| inquiries | parking | 439 | 100 |
| packets without a frame | acknowledgements | 60,800 | 24,400 |
| large packets on a window that had been cut to under half | parity and parking | 5,322 | 28 |
| turns | all | 262,000 | 181,000 |
| failures charged to sound links, in the whole run | all | 778 | 24 |
| the router's resends | all | 908 | 60 |
| cores, and those for handshakes | all | 13.2 and 1.6 | 10.4 and 0.6 |
| median / p99 / p99.9, ms | all | 71 / 102 / 114 | 65 / 104 / 152 |

## One hop

The real transport on a modelled link of 1 Gbit/s, with 1 ms of jitter and 0.1% loss, and no charge for CPU. Each cell is 1,000 frames: the median / p99 / longest delay beyond propagation, in ms.

| | 30 KB | 90 KB |
|---|---|---|
| roofline: the time on the wire, and the jitter | 0.76 / 1.25 | 1.27 / 1.76 |
| busy | 0.77 / 1.24 / 1.3 | 1.28 / 1.75 / 1.8 |
| idle | 0.78 / 1.24 / 1.3 | 1.26 / 1.75 / 13 |
| new | 0.75 / 1.24 / 19 | 1.29 / 1.78 / 12 |
| just back from an outage | 0.77 / 1.24 / 1.3 | 1.33 / 1.80 / 11 |

So a link adds only its CPU, which is still far from its roofline. The profile is flat, and AES is 3% of a relay, so aws-lc was not tried.
The lab and the simulator add something of their own: a batch of datagrams crosses the reader's line only once all of it has crossed the writer's. Real ones overlap. That is up to 0.5 ms a hop on `field`, and was left as it is.

## Wrong guesses

- That QUIC names every outage. It does only if the lost packets span three timeouts. Others cut the window to a few kilobytes, which the link remembered. Now a silence of 400 ms and six round trips counts too.
- That QUIC takes an acknowledgement's wait off the round trip. It does not if the rest is below the least that it has seen, which is often the handshake's. A patient callee's estimate then rose to 230 ms, so its window goes by the least.
