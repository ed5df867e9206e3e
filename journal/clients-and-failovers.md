# What the table of stages changed at the endpoints

**Summary.** [The table](where-the-time-goes.md) put 4 to 6 ms of `field`'s median in the queues of the sender's two threads for clients, and 3.5 in the two commits.
The first now has four threads, and eight under strain. The commits are as they were. A failover has two waits less, and a full window no longer favours short requests.
**None of these has been timed on a quiet machine.** All new figures come from a host with a load average of 70 to 400, so only counts, CPU and the simulator are firm.

## The clients' threads

The choice below gained nothing when it was measured, and [was taken back](cheaper-planning.md).

They were 70% busy, with some 20,000 requests and 28,000 answers a second, which come in bursts. The profile is flat: a third is the kernel's, a sixth hashing and copying, and all under the stream's lock is 18%.

| option | verdict |
|---|---|
| **Four threads, on 16 cores or more** | Chosen. By queueing arithmetic it leaves about 0.6 ms of the 4 to 6, and [four cost 0.2 cores more](endpoint-stages.md#tried) |
| Eight | By the same figure 0.6 cores more at the rated load |
| **Four more, while one of the four would be over 70% busy** | Chosen. A message takes 3.9 µs of them at high rates, so two threads end at 515,000 a second at best, and the busiest producer is 23% of that |
| The same by the time that tasks take | Built first. On a crowded machine waiting passed for work, and eight threads took 1.0 to 1.2 cores where two took 0.6 to 0.9. It now goes by CPU time |
| Acceptances every 20 ms, as in a group | By count 15% fewer system calls. A producer that waits for each would be four times slower |
| A server without tonic | No layer of it has over 3% |

A connection that has moved is still heard by its usual thread, which costs a second wake-up. So the reserve is only for a load at which requests are long.

## The commits

The sender's takes 1.5 ms and the receiver's 2.0, where a lone sync takes 0.19. Nearly half of the sender's is CPU, of which a sixth is the lab's notes for a power cut.
A C program made the receiver's calls in turn for each kind of file, 400 times with 90 KB. These are tenth percentiles.

| file | the data's sync, µs | the voucher's | sleeps in both |
|---|---|---|---|
| growing, as now | 843 | 477 | 8.1 |
| the same with room for the voucher | 797 | 408 | 7.6 |
| from `fallocate` | 627 | 427 | 6.8 |
| zeroed beforehand | 681 | 364 | 6.8 |
| growing, with `O_DIRECT` | 561 | 412 | 5.7 |
| zeroed, with `O_DIRECT` | 478 | 420 | 5.7 |

So no kind of file gains over 0.4 ms, and `O_DIRECT` would send every reader to the disk. This disk cannot zero blocks by itself. **What stands in the way is three rounds of syncs in series, each of three to five sleeps.**

One round could be hidden: the sender sends while it syncs, and the receiver holds its voucher until it hears that the sync has ended. If that word rides on the next shard, I compute a gain of 0.6 ms.
Packets of its own would gain 1.5 ms for 11,000 hand-overs a second. Either way a receiver would store what its sender may never have had. It was not built.

## The lines

The rigs charged datagrams that were sent together their whole time on the writer's line, and then again on the reader's. The two now overlap, as they did for TCP.
**That is a kinder rig and no gain of the product.** A volley of 60 KB is 0.5 ms sooner on each of six hops. [A patch](patches/overlapping-lines-for-c8e918b0.patch) gives c8e918b0 the same rig.
In the table of stages a volley's time on both lines now shows under *lines in*, and *lines out* is only the queue.

## The way back

`scree-sim --whole run --machines host32` on `field --seconds 9`, with the router that weighs beliefs and the mended lines. Each is the mean of seeds 1 to 4.

| a receipt goes back on | median, ms | p99 | cores |
|---|---|---|---|
| **the two quickest ways of the last fifth of a round trip** | 50.4 | 62 | 9.5 |
| the two quickest of the last half | 51.6 | 72 | 9.5 |
| the four quickest of those | 51.1 | 61 | 9.9 |

I had guessed that the quickest lanes, which carry only parity, were forgotten between blocks. Each receipt also rides on the three or four acknowledgements that are owed anyway, so nothing was changed.

## A failover

With free CPU, and clients that return at once, the simulator's longest wait after a leader's pause is 174 to 302 ms. Real producers add these.

| wait | before | now |
|---|---|---|
| A producer asks for its counts, which the receiver must confirm | One question at a time, so up to two round trips | The first 1,024 of a start overlap. More would let clients wrap the count sooner |
| A repeat is compared with the log, and a reader finds its place | Each scanned the file from its start: 7.9 ms for 63 MB here, at best | 0.04 ms. The log remembers an offset for each 256 KiB of its last 256 MiB |
| A third repeat at the same moment | 50 ms until its next try | 10 |
| The new leader's health check says SERVING after its first receipt, and the audit returns 35 to 55 ms later | | Unchanged. Saying it at the election would overlap the two, and be untrue for a second beside a receiver that is away |

Three pairs of real runs with seven failovers each had longest waits of 0.5 to 2.5 s in both builds, which shows only the host.

`failover`'s median was 2 to 6 ms longer than at c8e918b0. The simulator gives both commits the same median to the microsecond, so the protocol is not the cause.
On real processes the six members' background threads take 0.27 cores for 0.12, and all write their parity at the same moment to one disk. **That is a suspect, and no finding.**

## A full window

On 100 machines, where 27,000 of 40,000 messages a second were saved, the oldest message aged by 0.98 s a second. A fair share would have given 0.85.
A request is taken whole, so short ones use up each bit of room before a long one fits. In a model where they alone fill the window, no long request was ever taken.

| option | verdict |
|---|---|
| Keep room for each refused producer in turn | It needs a queue, and a clock for those that never return |
| **All requests need as much room as the longest refused one** | Chosen. That is a quarter of the window at most, and only while room comes free and the window is over half full |

At 15,000 a second over 100 Mbit/s, the oldest was 9.5 and 9.8 s behind after 12 s, against 10.7 and 11.4. The older build saved less in those runs, so they prove nothing. The run on machines was not repeated.

## A light load

Where packets are over 5 ms apart, the sender committed back to back. It now leaves an eighth of the packets' gap, about 1 ms, unless it has had nothing to commit meanwhile.
I compute half as many commits at 4,000 a second, and 0.3 ms more wait. Relays take 3.5 of that load's 5.6 cores, so the target of 3 is theirs to meet.

## Kafka

Nothing was changed or run. Java keeps five batches under way, so with `linger.ms=12` each wait over 60 ms stalls it and lengthens the next batch. The front end has at most 2 µs of a record's time.
