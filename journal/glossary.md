# The journal's words

Most entries were written before [the manual](manual.md) took up the field's own terms, and keep the words of their day. A few have one sense in each layer, and are listed twice.

| the journal | the manual and the code |
|---|---|
| office | offline CA |
| life; a group's incarnation | incarnation; recovery epoch |
| seam, ties, voucher | writer epoch, verified extents, commit marker |
| doubt | the receiver's unconfirmed tail; the router's loss probability |
| floor | the stream's low watermark; flooding's cumulative ACK |
| refill, keeper, dialogue | backfill, backfiller, session |
| the guarantee, ladder, spreading | scheduled mode, rate classes, reliable flooding |
| corridor, exit, giver, taker | forwarding graph, next hop, upstream and downstream node |
| port, carrier | mesh endpoint, transport |
| hoard, toll, door | buffer budget, admission control, listener |

## Parts

| | |
|---|---|
| endpoint | the **sender**, which takes messages from **producers**, or the **receiver**, which serves them to **readers**. Both are trusted |
| member, seat | one of the machines of an endpoint that is a *group*, and its number there. One *leads*, and the others *follow* |
| relay | any other node. It is *honest* while it follows the protocol, and *corrupt* while the adversary controls it |
| link | two nodes that may talk to each other. They are *neighbours* |
| root key, office | the key that says who belongs to the mesh, and the offline machine that keeps it |
| charter | one node's share of the topology, with its neighbours' keys and addresses, signed by the root key |
| membership log | the changes that the root key has signed, which the mesh carries. Each node works out its present charter from them |
| roll call | an endpoint's signed list of nodes, each of which signs that it has the whole membership log |
| life | one run of a process, from start to exit. It is named by a random number |
| machine | protocol code that does no IO. It is handed inputs and the time, and is asked for its outputs |
| turn | one pass of a node's event loop: read what has come, run the machine, send |

## The stream

| | |
|---|---|
| position | a message's place in the whole stream, from 1. Its *seq* is its place among its own producer's messages |
| accepted | synced to the sender's disk, with a later entry that says so |
| saved | covered by a receipt that the sender has verified, and noted in its anchor |
| wait | the time from when a message is due to be submitted until it is saved. *p99* is its 99th percentile |
| window | the messages that are accepted and not yet saved. When it is full, the sender refuses more |
| batch | consecutive messages that are synced, sent and receipted together |
| mark | a position, with a hash of the whole stream up to it |
| receipt | the receiver's signature on a mark that it has synced |
| checkpoint | a saved mark with each producer's last seq, from which an endpoint can carry on without the log before it |
| item, status | what the stream hands to the mesh. Every item must arrive, and only the newest status |
| session | the time from one handshake between the endpoints to the next |
| ballot, term | a sender's bid for the stream, of which the highest wins; and the file that remembers it |
| fenced | said of an endpoint whose place another has taken. It refuses every request, and leaves the mesh |
| overrule | an operator's order to open a session that [the rules](../crates/stream/README.md#when-a-session-opens) forbid |
| generation | a session's place among all of the stream's. A data folder notes the last that it has caught up in |
| anchor | what an endpoint keeps outside its data folder: its ballots, the last generation, and how far its log went. It shows that a folder is old |
| ring | the file in the sender's anchor that has a second copy of the unsaved batches |
| seam | a random number with which each life of a sender opens its first batch. It tells two histories apart |
| doubt | the receiver's, about the end of its log after a start, until a sender confirms that part |
| floor | the position up to which an endpoint needs nothing, because of pruning |
| lane | one of a port's two queues: *bulk* for refills, and *live* for all else. Items keep their order only within one |
| hole, refill | saved positions that one endpoint lacks; and fetching them from the other |

## Moving packets

| | |
|---|---|
| port | an endpoint's part of the mesh layer. The *origin* is the one that sends a packet, and the *far end* the other |
| packet | a piece of the stream, encrypted, under a header that the origin has signed |
| corridor, exit | the links that one packet may take, which are a planned path and its *detours*; and one of those links |
| elevation, allowance | how much worse an exit is than the planned one, and the round trip that its link may take |
| slide, height | a packet moves to the exit of lowest height: elevation, plus the link's backlog, plus the neighbour's height |
| giver, taker | the two ends of one hand-over of a packet |
| repair | handing a packet to another exit when the first has stalled |
| report | what travels back along a packet's way: an acknowledgement, a timeout, a *hint* that a link has stalled, or a record |
| flight, transit | the origin's memory of one packet, and any node's of who brought it and who took it |
| ticket | names the buffer in which the far end puts data in order, so that replayed packets cannot get into a new one |
| twin | a second machine that runs with an endpoint's key. Statuses reach it, but items go only to the one that has the session |
| crossings | bytes of payload on all links, for each byte delivered |
| control share | the part of all bytes on links that is not payload: headers, signatures and reports |

## Choosing routes

| | |
|---|---|
| probe | a packet on a fixed path, which fetches news of its links |
| flood | a small packet that each relay passes to many neighbours |
| trial | a packet of the *search*, which looks for a path while data has long waited |
| doubt | the estimated chance that a relay will lose the next packet |
| strike | blame for lost data. Only time clears it. Until then the relay is *avoided*, unless so much is lost that every busy relay has strikes |
| drop | a loss on a link that kept delivering. A relay to which drops point is *suspect*, and is avoided in a siege too |
| price | what a link adds to a path in planning, in units of time |
| window | the bytes that may be under way over a link |
| line | what all links of one node share |
| working set | the 1,024 or so nodes that an endpoint plans with |
| lane | in the router, the status and the page, a path that is kept for one shard of each block |
| block, shard | data that the fast router codes together, and one of the packets that it is coded into. Copies are the simplest shards |
| stranger | a neighbour that no signed packet has named lately |

## The guarantee

| | |
|---|---|
| guarantee, fast router | the layer that keeps promise 4, and the one that keeps the wait short. They take *turns* with spreading |
| note, trial | the origin's news, which passes its queued chunks; a long turn of spreading that looks for a slow path |
| spreading, round | the last resort, in which every relay passes the whole stream on to every neighbour, and one unbroken run of it |
| chunk, floor | a numbered piece of the stream in a round, and the far end's signed count of those that it has |
| credit, bar | the time that a layer may fall short, and the rate that it is held to |
| behind | said of the stream while data, or news of the far end, is 2 s overdue |
| class, ladder | a fixed rate with its own priority, and all of those. A class *fits* a path that can carry it and all below it |
| timetable | a packet's one path, with a signed time for each crossing there and back |
| beacon | the origin's signed clock, by which relays read timetables |
| answer | what comes back for a packet: the far end's signed *delivery*, or a *timeout* under the MACs of the relays on its way |
| allowance, strike | the time that a class gives a link, and a failure there, which triples it |
| ceiling, open | the most that a path's allowances may add up to, and a path that is within that |
| flow, veteran | a path with one packet at a time on it, and one that has delivered three full packets in a row |
| claim | bytes that one packet carries, and so no other |

## Blame

| | |
|---|---|
| custody | a taker's signed statement that it has taken a packet, and all earlier ones from that giver |
| tally | a count of packets, with the sum of their ids |
| ledger, books | a relay's tallies of what it took and where that went |
| record | those books, signed on request |
| evidence | signed statements that no honest relay could have made. Anybody can check it with the root's public key |
| exclusion, term | keeping a convicted key out of plans, and how long that lasts |
| parole | an excluded relay is in use, because the stream needs it and it delivers |

## Tests and workloads

| | |
|---|---|
| lab, simulator | the product as real processes under faults; and the same protocol code on a virtual clock |
| trial, story | the simulation of the two endpoints alone, on faulty disks; and a hand-written scenario in it |
| rank | one layer of a mesh that is built in layers between the endpoints |
| witness, drill | a checker that sees only what clients see, and one of its scenarios |
| audit | a checker that was written outside this project. In the mesh's code, an audit is a request for a relay's record |
| `calm` | 600 relays with about 32 links each, 40,000 messages of 1 KB a second, and no faults |
| `corvane` | the main workload, or *main job*: `calm`, with every link *flapping* (going down and up) and 400 corrupt relays, 10 changing sides each second |
| `hunter` | `corvane`, and each second the two busiest honest relays are corrupted too |
| `crash` | `corvane`, while both endpoints are killed, frozen, and started on current, old and empty disks |
| `needle`, `lone` | one honest path among corrupt shortcuts. Some of those in `needle` are *sleepers*, which behave at first |
| `dense`, `ceiling` | `corvane` with every relay linked to every other; and `calm` without delays, at 400,000 messages a second |
| `onset`, `landslides` | the whole attack begins at once; and every 5 s most of one rank fails at once |
| `sleepers` | every corrupt relay behaves for its first 100 packets |
| `wide-area`, `uneven`, `long` | links of 12 to 30 ms; links of 1 to 60 ms; and 20 ranks |
| `thin`, `patchy` | every link carries 150 Mbit/s, under half of the stream; and links of 20 to 2,000 Mbit/s |
| `restless`, `lossy`, `bursts` | links stay up for about a second; links lose one packet in 1,000; and the load comes in bursts |

`bench/unlike --help` lists all workloads beyond the reference ones.

## Corrupt relays

These are the kinds that the documents name most. [attack.rs](../testing/faults/src/attack.rs) has all of them.

| | |
|---|---|
| `silent` | answers nothing |
| `blackhole`, `sinkhole` | signs for every packet and forwards none; the second also lures traffic |
| `throttle` | lures traffic, then carries only a trickle |
| `drop`, `cook`, `mute`, `alibi` | a *dropper*, which loses the odd packet. It keeps true books, doctors them, withholds them, or books the loss as bad luck |
| `collude`, `frame` | a dropper that has a corrupt neighbour sign for the packet, or makes an honest one look guilty |
| `spree`, `prowl`, `sidestep` | a dropper that chooses its packets: several in a row, those for an idle link, or those that it can say it gave to a corrupt relay on a detour |
| `volley` | a dropper that picks the same blocks as all others of its kind, so that parity does not help |
| `delay`, `dawdle` | passes some packets on very late; or all a little late, but only under load |
| `turncoat` | carries probes and a tenth of the rate, and swallows the rest |
| `smear` | carries everything, and reports its honest neighbours as congested |
| `tamper`, `forge`, `replay` | alters, invents or repeats traffic |
| `ghost` | speaks with the stolen key of a relay that has been *healed*, that is, is honest again |
| `censor`, `flood` | carries data and nothing else; or wastes its neighbours' bandwidth and time |
| `withhold` | is honest, but passes acknowledgements back late or never |
| `scapegoat` | agrees with the other corrupt relays, the *gang*, to fail every packet where that wastes most of the search |
| `groom`, `blackout` | fails routes on which an honest relay follows a corrupt one; the second also swallows everything for half a second in three |
| `bait`, `drip`, `nursery`, `leak` | serves enough to look good: probes and a tenth of the rate, a quarter of it, a path's first packets, or a random share |
| `tenure`, `ambush`, `mutiny` | earns trust and then spends it: fails ten packets after each run of good ones, fails more than a light load, or fails all load with the whole gang for a moment in every three seconds |
| `gate`, `sieve` | serves only small packets, or only those without detours |
| `slander` | holds acknowledgements, and shows the time on an honest link |
| `lend` | passes for a quick, narrow path while the stream is spread: it carries each round's first chunk, and `per_s` more each second |
| `leech`, `stuff` | has all that is spread sent to it again and again; also pushes that at every relay. Other kinds claim to have everything and pass nothing on, but for those that spoil traffic |
| `squat` | calls the neighbours of a healed relay with its stolen key, to take its links |
