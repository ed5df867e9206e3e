# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice, and the wrong
guesses. Each begins with a summary. It says so if a later entry has overtaken it, or this list does. "I" is whoever did that piece of
work.

For the shape of the design, read [two layers](two-layers.md), [corridors](corridors.md),
[the guarantee](guarantee.md), [records](evidence.md) and [recovery](stream-recovery.md), in that order.
[The glossary](glossary.md) explains the terms, the workloads and the attacks.

[The bugs](bugs/README.md) have a list of their own, with one file for each, and what the fixes of [format 5](cost-of-format-5.md) and [format 6](cost-of-format-6.md) cost.

## Where the work stands

[The figures of 0.6.0](figures-0.6.0.md) give its targets with their results, and what stands in the way. [Its last check](last-check-0.6.0.md) and [its storms](last-check-0.6.0-storms.md) answer [each promise](promises-0.6.0.md).
[The list of bugs](bugs/README.md) says which are left. [Where the mending stands](mending-0.6.0.md) covers the work since 0.6.0, with its decisions.

The rest of this section describes cdcd9d7f, as do [the final figures](final-figures.md) and [the last check](last-check.md) of that time.

| step | state |
|---|---|
| 1. No loss, no wrong answer | Built: [the ring](ring.md), [admission](admission.md), [old files](old-files.md), [format 4](format-4.md), [Kafka's offsets](offset-revisions.md) |
| 2. Groups | They meet each target for failovers and handovers, and lost nothing [on real machines](groups-on-machines.md). Three members add 8 ms at p99, against 3. No commit has had 100 seeds of nemesis. The trial held 20,000 over two commits |
| 3. Real networks | `field` has a fifth to an eighth of 5d7c667's p99, and misses its target. So do most of its variants. On 23 machines [most runs meet theirs](narrow-sender-line.md). The router has 180 constants, where it had 143 |
| 4. The roofline | `calm` is no quicker than 5d7c667, and `corvane` takes more CPU. The [top rate](top-rate.md) rose. [The roofline](roofline.md) says what limits each |
| 5. Recovery | The lone path and relays side by side are met. Pauses, narrow lines and jitter are missed, and promise 4 is still [broken on some paths](../docs/known-issues.md) |
| 6. Ordinary networks, hosts and files | Built: [addresses](addresses.md), [clients](clients-and-proxies.md), [input](operators-input.md) |
| 7. The fleet | Built and [attacked](attacking-the-fleet.md). Left: the operator's names in evidence and relays' logs, and an idle relay's CPU under that attack |
| 8. Control rooms | [Built](control-room.md) and [attacked](attacking-the-control-room.md). Its cost was measured only on `calm`, for its first commit |
| 9. A thousand machines | [Missed on 100](thousand-machines.md), so 1,000 were not run |
| 10. Kafka | [Built](kafka.md) and [attacked](attacking-the-offsets.md). Both clients hold the rate, and miss their p99 |
| 11. Layout and manual | [Done](layout.md), but old formats are read in three places besides the migration. The simulator's tests were not run on two cores |

**What was next then, in this order:**

1. Finish [the last check](last-check.md): 100 storms on one commit. At a load average of 1,000, five storms failed or never began, and three of those are not explained. At 160, all of 48 held.
2. `scree status --at` says that all is well for 0.3 s after a member has exited. That has no test.
3. [Two simulated cases](changed-tests/stalls.md) that the last router fails, and the one before it passed. [Two other tests became kinder](changed-tests/fourth-review.md).
4. What was seen and not explained: two runs of `ceiling` of 12 s that did not end, a lab on 23 machines whose load never began, the low rate after 42 of 100 machines were lost, and a new QUIC connection that goes deaf under damage.
5. The line's gauge, which takes narrow first links and bursts for a full line. That also slows librdkafka.
6. Flooders on small machines, and the relays' CPU.

What those need to know:

- Almost any change to the router flips one to four simulated tests that have little margin. Merge such work early, and judge it together. Those tests need many seeds and a share that must pass.
- `all_members_restart_in_turn...` failed once at a load average of 990.
- A routine roll call comes about every six minutes among 600 relays, and no run at the full rate has met one.
- The simulator's default is still the imitation of the transports, without CPU. Set `SCREE_SIM_LINKS` and `SCREE_SIM_MACHINES`. It misses the collapse of `ceiling`, and `stages.rs` counts the syncs of 5d7c667.

## How to read the figures

- A figure belongs to the code of its day. [The benchmarks](../docs/benchmarks.md) have the present ones.
- A *wait* runs from when a message is due to be submitted until it is saved. p50, p99 and p99.9 are its percentiles.
- The reference workloads have 600 relays, and offer 40,000 messages of 1 KB a second. `calm` has no
  faults. In `corvane`, the main attack, 400 relays are corrupt and every link keeps going down and up.
- *Simulated* figures come from `scree-sim`, in which computing takes no time unless the entry names machines. They rank
  designs, and real waits are longer. *Cheap signatures* means a keyed hash in place of Ed25519, which runs faster.
- Real figures come from real processes, under the *lab*'s checker or the independent one, the *audit*. Many were taken
  on a shared machine, and then its load average is given.
- Under attack one run differs much from the next, so `a / b / c` in a cell gives one figure for each seed or run.

## The stream

- [A mesh that carries bytes, under a stream that trusts nothing](two-layers.md). All safety is in the two endpoints, so routing can change freely.
- [Recovery: one handshake for every kind of start](stream-recovery.md). No start trusts its own disk. Five mistakes that the simulation found.
- [The log: what a commit costs, and what a start must read](stream-log.md). Files zeroed in advance, and no index.
- [A second sync before every receipt](second-sync.md). A backup can hold a write that never became part of the stream.
- [Two gaps in recovery: a late fence, and saved data that was hidden](fencing-and-doubt.md). Two rare faults that had been written down as limits.
- [Pruned or lost, bad sectors, and readers that claim too much](losses.md). One floor for both ends made a loss look like pruning.
- [A second copy of the unsaved batches](ring.md). A ring in the anchor, what its syncs cost, and read errors that passed for absence.
- [Saying *saved* without a fourth sync](saved-on-credit.md). Each stage of the wait on real processes, and which syncs must stay.
- [Fewer syncs, fewer commits and fewer zeros](commit-path.md). Two milliseconds of twelve, and what limits the endpoints now.
- [Ten thousand producers](many-producers.md). Connections pay for what they hold, and not for their worst case.
- [What a restart waits for](restart-time.md). Readers are served before the outage's backlog has arrived.
- [Old files count only once the hash chain ties them](old-files.md). Two batches of each file are read, and nothing is cut on a guess.
- [Groups: Raft on disks that go back](groups.md). The core, its checks, and two losses that were closed.
- [Handovers](handovers.md). Where their time goes, and an heir that takes requests at once.
- [A failover without a handshake](failover.md). The sender and the receiver on a group's log, and what the trial found there.
- [An election timeout that follows the leader's hiccups](election-timeout.md). 100 ms on a quiet machine, and what else a failover waits for.
- [An anchor for each member](members-anchors.md), [which log wins a cold election](ranking-logs.md), and [when a leader yields](yielding.md).
- [A member's folder](member-folders.md). Refills between members, pruning, damage and growth.
- [Groups in the daemon, and for operators](groups-in-the-daemon.md). Exclusions without consensus, a leader without a line, and the flood that slowed each handover.
- [Attacking groups and the membership log](attacking-groups.md). A replaced majority that ran on, and a roster that went back.
- [Slow transfers: nothing is given up for being late](slow-transfers.md). A probe finds lost items, in place of two timeouts.
- [Comparing every repeat](comparing-repeats.md). Running checksums that outlast pruning, and a refusal where none is left.
- [Set aside, and delete later](setting-aside.md). A cut deletes only what was never committed.
- [Checking the new recovery](checking-format-4.md), and [what the ring and format 4 cost](cost-of-format-4.md).
- [A way in for accepted messages](salvage.md). Nothing is deleted, and an operator submits it.
- [Backups of a running end](backups.md). A copy in passes, which ends when a start would find it whole.
- [Each sealed file has parity](local-parity.md). Rot is repaired without the other end.
- [What a folder cannot prove is refused](unproven-files.md). One state in place of two opposite guesses.
- [The limits hold on a slow stream](slow-stream-retention.md). The open file and the ring are pruned too.
- [The last nine losses, wrong answers and holes](the-last-nine.md). What an endpoint could know of each, and what it cannot.
- [Streams in groups, and a site without `main`](streams-in-groups.md). Each stream elects freely, and `main`'s leader claims the others.

## Routing

- [The long attack](long-attack.md). Verdicts outlive the corruption, so old blame shares one price.
- [The steady state](steady-state.md). Where the time goes after a quarter of an hour, each target of speed with its result, and what stands in the way.
- [The limits, at full size](limits-at-scale.md). Memory with eight streams, tickets, pruning and 256 readers, on 32 cores.
- [Repeats](repeats.md). A shard in trouble leaves again by itself, and a block's pieces have one length.
- [A layer that keeps promise 4](guarantee.md). Fixed rates, signed timetables, and turns with the fast router.
- [Corridors](corridors.md). The fast router that replaced the first, and what sliding is worth.
- [A code across paths](code-across-paths.md). Shards in place of copies, a price on the stake, and less work for a light load.
- [Where the wait goes](paced-shards.md). Shards that leave one by one, kept lanes, fewer probes, and parity that makes no queue.
- [The way out of a stall](out-of-a-stall.md). Why drawn workloads fell seconds behind.
- [What is left of the wait on `field`](wandering-lanes.md). The account, and six mends that gained nothing.
- [The trickle on crowded cores](trickle.md). Four limits that wound themselves down, overload taken for theft, and an end that says it is back.
- [When the sender's line is narrow](narrow-sender-line.md). Waits that were the clients', queues that were sent twice, and a backlog on several lanes.
- [One interface for the layers](arbiter.md). The arbiter, and why the router keeps its own trials.
- [Telling a full line from busy cores](line-gauge.md). Gauges that collapsed, and one that cuts from the peak.
- [Runs weighed together, and scouts that shadow lanes](runs-and-shadows.md). The router that trusts only delivered load: each step's gain, and what is missed.
- [Attacking that router](attacking-runs.md). Delay was the best reply, and a small mesh its weak spot. Also patience, chores and checks under attack.
- [Floods and beacons in spare time](spare-time.md). Also stalls of an end, what idle relays cost, and the injector's lag.

### The earlier router

All of these are overtaken by [corridors](corridors.md), and their mechanisms are gone from the code. In them a *lane* is a route that the stream depends on,
a *scout* a spare copy that tries another, a *map* what is now a corridor, and the *valley* the working set.

- [Flat ground or shaped](flat-ground.md). Why packets carry a map, which the published protocol does without.
- [Excuses are free, so they cannot be trusted](blame.md). Corrupt relays pleaded slow links, and got away with it.
- [A fixed or an adaptive number of copies](number-of-copies.md). No fixed number is both cheap when calm and fast under attack.
- [More than three copies](more-copies.md). More copies beat finer rules of blame.
- [Whole copies or an erasure code](copies-or-erasure-code.md). The code was built, saved bytes, was slower, and was removed. [It came back](code-across-paths.md).
- [Reports that stream back, or reports collected on a stall](streamed-or-collected-reports.md). Collecting them doubled the p99.
- [Packet size against wait](packet-size.md). CPU against wait.
- [Narrow links and throttles](narrow-links.md). The first design, with a limit for each link.
- [Measuring a link's width with one packet](link-width.md). Relays time each packet against a ping.
- [Links that narrow all at once](narrowing.md). A minute's stall, and a fix that only a real kernel showed to be incomplete.
- [Knowing the next lane before it is needed](watched-links.md). Relays ping the links that may be needed next.
- [Soundings](soundings.md). Stale news of the fast links cost more than the attack did.
- [Bad luck is not evidence](bad-luck.md). Honest relays were punished for outages.
- [Finding the only path when everybody lies](elimination.md). A search under three theories of who is guilty.
- [A search that got in its own way](busy-search.md). Its floods made honest relays late, and the sender believed the lateness.
- [When a new lane starts slowly](slow-start.md). As slowly as traps are common.
- [An endpoint that is short of CPU](overload.md). The sender took its own slowness for an attack.
- [Planning in a mesh of 200,000 relays](valley.md). An endpoint plans with 1,024 nodes at a time.
- [A long hunt in a vast mesh](long-hunts.md). The honest paths were there, and the search had settled on one way in.

## Evidence and keys

- [Relays pay for waking up](cold-relays.md). The profile of a real mesh, and eleven cures of which most failed.
- [The top rate was lost at the door](top-rate.md). A starved producer, hashing under a lock, a thread for sealing, and seven things that gained too little.
- [What limits each figure](roofline.md). Cores by thread, the hardware's limits, and the speed of the commands and clients.
- [Where the endpoints' time goes](endpoint-stages.md). The stages, five cures that gained too little, and parity's part in the tail.
- [One signature check for each hand-over](shared-signatures.md). Custody for several packets, checked late; a Merkle root for packets; the hop's roofline.
- [A review of shards and shared signatures](reviewing-shards.md). Nine attempts by the holder of the relays' keys, and why each fails.
- [Checking a dropper's story](false-pleas.md). An honest relay hints at every outage.
- [The accused and the witnesses](accused-and-witnesses.md). A report says who signed last, which tells droppers from their honest neighbours.
- [Records with no allowance](evidence.md). Held packets would be a place to hide losses. Its pause for a record is overtaken by [corridors](corridors.md).
- [Where evidence is kept](exclusion-archive.md). Three designs for a list that the adversary makes grow.
- [Changing keys and members under a running stream](changing-keys.md). Both keys count for a while, and no date stops a node.
- [Members in the mesh](members-in-the-mesh.md). One switch below all layers, terms that may go back, and what warms a follower.
- [Seeing the fleet](fleet-view.md). A count of whole paths that probes have crossed, and reports by roll call.
- [From an inventory to a running mesh](deploying.md). Names, proposed links, packages, and a unit that could not start.
- [The mesh carries its own membership](membership-log.md). A signed log over plain calls, new volumes for forks, and a roll call.
- [Attacking the fleet's calls](attacking-the-fleet.md). What 400 keys can do to the log and the roll call, and two stoppages that were mended.
- [Attacking Kafka's offsets](attacking-the-offsets.md). Six wrong answers and a stoppage, all mended, and what held.
- [A second review, as the holder of 400 keys](security-review.md). What three readers found, and what held.
- [A membership is known by its lineage](membership-lineage.md).
- [Asking the neighbours at each start](asking-at-each-start.md). How a restored endpoint learns of withdrawn keys.
- [A restart that is as good as a pause](restart-as-a-pause.md). It met its target, let a retired key in, and was taken out.

## Links

- [Links: one thread, TCP and rustls](links.md). The event loop, handshakes and redials.
- [A stolen key takes no link](stolen-links.md). Each end dials its own connection, and vouches for it at its address.
- [TCP or QUIC under packet loss](tcp-or-quic.md). Four contenders under real loss.
- [Lossy links with no setting](lossy-links.md). A link moves to QUIC with parity by itself. Overtaken by the next.
- [QUIC first, and TCP where it is better](quic-first.md). The best of each, a window for narrow and lossy lines, and what links cost.
- [Cheap outages, and acknowledgements that wait](cheap-outages.md). Sessions that outlive connections, and a third fewer turns.
- [Parity in little memory](parity.md). A bound on its memory, and why new links have it.
- [A brake before the queue overflows](brake.md). Narrow lines, fairness to TCP, queues of seconds, and jitter.
- [Waits that are no queue](waits.md). Telling jitter and narrow lines from congestion.
- [Promise 4 on narrow, jittery and lossy links](bad-links.md). The links were not the limit, so the router is patient behind a backlog.
- [An idle stream rests](rest.md). One packet in 0.6 s while nothing is lost.
- [Addresses and small MTUs](addresses.md). Which address a packet leaves from, and how TCP gets past a black hole.
- [What a loss weighs](weight-of-a-loss.md). That move fired where TCP was coping.

## Speed and scale

- [Where the time goes](where-the-time-goes.md). Each stage of a message's wait, beside the hardware's limit.
- [What that table changed at the endpoints](clients-and-failovers.md). More threads for clients, a shorter failover, and a window that is fair to long requests.
- [The threads of an endpoint](endpoint-threads.md). The state machine has no thread of its own.
- [Where the wait goes, beyond the links](fixed-costs.md). Mostly disks and threads, and hardly signatures.
- [Halving the mesh thread, and 400,000 a second](mesh-thread.md). The connections cost more than planning did.
- [The wait by stages, and what bounds the top rate](stages.md). The tail is routes, and half of the disk's work was zeros.
- [A relay's memory, and a crowd at its door](relay-memory.md). Half of it was the program's code.
- [Benchmarks of the earlier routers](earlier-benchmarks.md), [the first router at scale](first-router-at-scale.md), and [beside Spines](spines.md).
- [What groups and the code across paths measure](measuring-groups-and-the-code.md). In turn with 5d7c667, and single runs on the way.
- [The final figures](final-figures.md). Each target, met or missed, and the runs beside 5d7c667, 7a9f007 and NATS.
- [What paced shards and the mended pace measure](measuring-paced-shards.md). A starved machine, and `corvane` on a quiet one.
- [The new data path on rented machines](new-path-on-machines.md). Both transports, capped and not.
- [Groups on separate machines](groups-on-machines.md). Real power cuts, partitions and lost machines.
- [Toward a thousand machines](thousand-machines.md). 20,000 relays on 100 single cores, and up to 200,000 on 500, with where their time goes.
- [Crowded cores](crowded-cores.md). Fewer frames, a brake on the search, and 128 neighbours against the loss of machines.
- [A hundred machines again](hundred-machines.md). The rate among flooders has doubled. Why the stream still falls behind there.
- [One lab across many machines](many-machines.md). What real machines showed that one had hidden.

## Operators and clients

- [What operators type and save](operators-input.md). One reader for files, strict addresses, and a check that follows the start.
- [Watching without slowing the stream](watching.md). One sample a second, and a limit on requests.
- [A good status needs fresh evidence](fresh-status.md). Every holder of a copy answers the question itself.
- [Whom to call](whom-to-call.md). How the status finds dark and lossy providers without blaming busy cores.
- [A rehearsal for buyers](rehearsal.md), and a trial of the package.
- [A manual that can be read](manual.md). What stayed, where the rest went, and what a new user met.
- [The Python client](python-client.md). Pure Python, and no producer's name twice.
- [Clients on ordinary networks](clients-and-proxies.md). Only a refusal ends a client; forks, names and Windows text.
- [What Kafka's clients do with our errors](kafka-errors.md), and [the leads and the check of the front end](siblings-kafka.md).
- [A front end for Kafka's clients](kafka.md). A client of the API that stores only the failures of producers, and refuses groups whose offsets may be old.
- [The sender keeps the revision of the groups' offsets](offset-revisions.md). A commit waits a round trip, so that no restore brings back an old offset.
- [Two producers under one name](twins.md). A checksum for each name, which the sender compares for each call.
- [Forgetting producers' names](forgetting-names.md). By count and by the date in the name, never by a clock.
- [`scree read` answers for each line](answering-for-each-line.md). Lines are taken back from the pipe, and `--exec`.
- [Durable confirmations and lease holders](durable-confirmations.md). Gateways that skipped commands after two handovers.
- [Rollbacks and holders have names](named-rollbacks-and-holders.md). Three ways in which a gateway skipped, shared or repeated a command.
- [A planned move of the receiver refuses no reader](planned-moves.md). The readers' records are left with the sender.
- [Kafka: ask, or refuse](kafka-asks-or-refuses.md). A probe for kafkajs, and no guess at a group's start.
- [The Python client on the Rust one](python-on-rust.md). No call blocks in Rust, and nothing runs in a child.

## Testing

- [A simulator that runs the real code](simulator.md). The product's code on a virtual clock.
- [Real transports and CPU in the simulator](truthful-simulator.md). Measured prices, and simulated against measured figures, misses included.
- [Groups in the rigs](groups-in-the-rigs.md). How each finds the leader, a stall that is not explained, and the last check of lone ends.
- [What a packet costs on rented machines](packet-cost-on-machines.md). Far less than was assumed.
- [Why coding over QUIC collapses there](collapse-on-machines.md). Stalls and lone datagrams fill the router's window. No core is full.
- [Jitter and shared lines](shared-lines.md). One model for the lab and the simulator, set against real machines.
- [What a lost packet costs in the model](tcp-loss-model.md). Set against a kernel, it was too harsh when busy and too kind when idle.
- [Cheap signatures that cannot reach the product](cheap-signatures.md). Why the switch is a function that the linker drops, and not a cargo feature.
- [Making the attacks hurt](attacks.md). Attackers that turned out feeble, and new ones aimed at our design.
- [Corrupt relays that act as a gang](gang.md). Attacks that outlive the frames, and what they do to the first router.
- [Attacking the guarantee layer](attacking-the-guarantee.md). Every kind in its frames, and a check that it closes no link that fits.
- [Three limits of the guarantee](guarantee-limits.md). Stalls that looked like a queue, a proof for any capacity, and shared lines.
- [Trying to break the guarantee](breaking-the-guarantee.md). False timeouts, four smaller defects, and what the proof still assumes.
- [Reviewing the corridors](reviewing-corridors.md). Ten defects in the hand-over and its reports, and what is left.
- [Attacking the fast router](attacking-the-router.md). Kinds that had lost their teeth, five new ones, and what still bites.
- [Attacking its trust](attacking-trust.md). Gangs that choose their story, and pass every test of a path.
- [Faulty links for 600 real processes](lab-links.md). Stamp at the writer, hold at the reader.
- [The kernel's own TCP in the lab](kernel-network.md). Namespaces, TUN devices, and a cost for each packet.
- [Making SIGKILL a power cut](lab-power-cuts.md). Undoing what was not synced.
- [Checking from outside](witness.md). Clients that record, and a judge that shares no code with the product.
- [Thirty minutes under attack](soak.md). What grows with the age of a stream.
- [What the rigs found](what-the-rigs-found.md). Their first long campaigns, and the bugs that were planted in them.
- [The planted bugs](planted-bugs.md). All 75 of that day were caught, and where the seeds are blind.
- [Every test that changed since cdcd9d7f](changed-tests/whole-round.md). What had become kinder, and what is tightened again.
- [The promises by number](promises-by-number.md). The 175 cases that the checks use.
- [Checking the promises](checking-the-promises.md). What each independent check found, and trickles on crowded cores.
- [Storms that are judged at the plant](storms-at-the-plant.md), and [the suspicions about the clients that held](siblings-clients.md).
- [Later suspicions about storage and groups](siblings-core.md). Others that held: [single ends](siblings-stream.md), [groups](siblings-groups.md), [links](siblings-links.md), [the search](siblings-search.md), [clients](siblings-edges.md), [commands](siblings-ops.md) and [the simulator](siblings-rigs.md).
- [The last check](last-check.md). Its results and failures, what was not played, and which promises no record covers.
- [Earlier checks](earlier-checks.md). Runs of the first router, on one machine and on seven.
- [What a control room needs](control-room.md). Positions on request, heartbeats that cannot be replayed, leases that store nothing, and moving the sender.
- [Attacking leases, credit and the Kafka front end](attacking-the-control-room.md). A standby that repeated everything, a token that came late, and what held.
- [When a session opens](admission.md). Three rules in place of standbys, and what the model found in them.
- [Backlogs on narrow paths](backlogs-on-narrow-paths.md). A status in every packet, and a trickle that kept its turn.
- [Tests that were changed](changed-tests.md). Each change to a fault test, and whether it is as strict. [Those since 5d7c667](changed-tests/review.md) had a review of their own, as had [those since c790ce3](changed-tests/second-review.md) and [those since 67ab14d](changed-tests/third-review.md). [A fourth](changed-tests/fourth-review.md) covers those since 5ae2a426.
- [Tests that failed now and then](flaky-tests.md). Five tests, and a Python client that could hang at exit.
- [Benchmarks from this repository alone, and beside NATS](benchmarks.md). What makes that comparison fair.
- [Circles of imports, and the field's words](layout.md). Eighteen circles, and what was left as it is.
- [Fuzzing code that is mostly signatures](fuzzing.md). Real keys, and inputs that say what to sign.
- [Commands beside bulk](paced-bulk.md). Parts, a window of one round trip, and when held bulk counts as a backlog.
- [Several streams](several-streams.md). Roles apart from sites, the carrier, and the daemon that hosts them.
- [Proved relays](proved-relays.md). A router that prices relays by delivered load: far better against three gangs, worse against two, and not merged.
- [Trust and scouts](trust-and-scouts.md). The first design of a router that trusts only delivered load: several times better against most gangs, worse against two. [Runs and shadows](runs-and-shadows.md) overtook it.
- [Quiet datagrams](quiet-datagrams.md) and [cut-through](cut-through.md). What a relay wakes for, and passing on half a shard before the rest has come.
- [Kinds of relay](kinds-of-relay.md). A router that infers under what load each relay breaks. It lost to a simpler one, and was not merged.
- [Shedding floods](shedding-floods.md) and [resting and proving](resting-and-proving.md). What a flood and an idle relay cost, calls that are held open, and a proof that was taken out again.
- [Confining the fallback modes](confining-the-fallback.md). A part of a vast mesh that widens on a fixed clock.
- [Attacking quiet datagrams, held calls and parts](attacking-quiet-datagrams.md). A clock that a neighbour could set back, and [the tests that changed](changed-tests/quiet-held-and-streams.md).
- [Tunnels](tunnels.md). Ages without agreed clocks, and a window that lets no byte grow old.
- [Where a reader begins](readers-starts.md). The oldest message, now, or a time.
- [A quick tier of tests](test-tiers.md). Where the suite's time went, and how CI shares its cores.
- [Invariants after every step](invariants.md). What the simulators check inside the endpoints.
- Attacking [the sender's fixes](attacking-the-senders-fixes.md) and [the receiver's](attacking-the-receivers-fixes.md) of 0.6.0. What broke, what held, and what was not tried.
- The tests that changed for 0.6.0: [repeats](changed-tests/repeats.md), [salvage](changed-tests/salvage.md), [storage](changed-tests/storage.md), [`scree read`](changed-tests/answering-for-each-line.md), [gateways](changed-tests/named-rollbacks-and-holders.md), [Kafka](changed-tests/kafka-asks-or-refuses.md), [membership](changed-tests/membership-and-evidence.md), [the last open finds](changed-tests/open-finds.md) and [Python](changed-tests/python-on-rust.md).
- [Tests that count their misses](changed-tests/counted-misses.md). Some held only by their draw; how the counts are set.
- [The tests that lost lines since c8e918b0](changed-tests/since-c8e918b0.md). Five had been eased, and four are tightened.
- Tests that changed with [the last nine fixes](changed-tests/the-last-nine.md), with [runs, busy links and chores](changed-tests/runs-patience-and-chores.md), and with [rest and patience](changed-tests/resting.md).
- [Attacking streams in groups, and the last nine fixes](attacking-streams-in-groups.md). A lost line in a pipe, a follower's wrong answer, and a drain that relays can hold up.
- [Second readings of the tests that changed since 0.6.0](changed-tests/since-0.6.0.md).
- [The receiver's floods](the-receivers-floods.md). Stalls of the main job that a note after each conviction caused.
- [Cheaper planning](cheaper-planning.md). The same decisions for less CPU, and why the clients were then back on two threads.
- [The mesh thread waits for memory](cold-mesh-thread.md), and [the clients' threads slept at a lock](clients-threads.md). The sender's slack, and what holds the top rate.
- [A line at a full window](line-at-a-full-window.md), and [pruning held up the commits](pruning-and-the-tail.md).
- [Three regressions of the router](three-regressions.md). A slow path, the search's brake and a lone path.
- [Bulk on hosts that stall](bulk-among-stalls.md). Jitter that passed for a queue.
- [One read at a time in a pipe](one-read-at-a-time.md). A lock, and lines that go back whole.
- Second readings of [the last counts](changed-tests/counts-jitter-and-streams.md), and the change to [the drill of a lost site](changed-tests/site-lost-drill.md).
