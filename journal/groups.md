# Groups: Raft on disks that go back

**Summary.** An endpoint can be a group of 3 or 5 members. Its core is `crates/group` (member and store),
`crates/group-net` (transport) and `testing/group-sim`. Between real processes the core alone replaces a killed leader
in 30 to 60 ms, and a silent one in about 0.2 s. This entry has its decisions, its figures, and [two losses that it had](#two-losses-that-were-closed).
[A member's folder](member-folders.md) is about refills, pruning and growth.

## The problem

Raft believes its disks. Ours are restored from backups and emptied, and then plain Raft loses accepted messages: a restored member
votes for one that lagged. A first design added lives, `Join` entries and unanimous elections. A review broke it in sixteen places, the *mends* below.
[`lib.rs`](../crates/group/src/lib.rs) states the rules as they now are.

Their price is that a group with too few current members waits for **all** seats. Two sound disks look just like one that lagged and one that was restored.

## Decisions

### The library sees only indices and terms

`raft` 0.7.0 does no IO, so a simulator can drive it. `openraft` needs an async runtime. We use `Raft` itself and not `RawNode`, hand it entries
without bodies, and never tick it.

- Its election timer cannot be seeded, and mends 14 and 15 need timers of our own anyway.
- `RawNode` hands out only what the local disk has synced. We hand out what a majority has, so a leader whose disk hangs goes on committing while it hands over.
- A batch is one `Bytes` from the proposal to TLS and to the appender, and a follower's is a slice of its frame.

The version is pinned, since this relies on public fields. Its build runs a `protoc` that `protobuf-build` bundles for Linux on x86, aarch64 and ppc64le. It built here with none installed.

| advisory | why it does not reach us |
|---|---|
| RUSTSEC-2024-0437: `protobuf` 2.28 overflows its stack on hostile input. Version 2 has no fix | No byte is parsed as protobuf. The wire and the disk are Borsh, and no change of configuration is ever proposed |
| RUSTSEC-2025-0057: `fxhash` is unmaintained | It hashes seat numbers, and the numbers of our own reads |

The locked versions have the fixes for the other advisories of that tree. `cargo audit` will list these two.

### A digest chain in place of an id for each term

Mend 3 gave each term a random id. A `Point` has a running digest as well, which also shows a batch under the wrong index. Appends name the point that
they follow, and acknowledgements the point that they reach. That second check matters: Raft has a follower acknowledge its whole commit index without comparing anything.
A follower that has diverged is *reset* to the leader's snapshot, as a new life. Unless the leader needs it, that waits until the far end has agreed, since it may hold a last copy.

### The roster is hard state, and no entry

Mend 1 put the signed edition into the log. Here each message names its roster, members work together only under the same one, and the newer is passed on and stored.
Whoever helps a life to join has given it the roster, which is all that the entry was for. No truncation can take it back, and snapshots need not carry it.

### Candidates ask while they sync

My wrong guess was that mend 14 is enough. While a candidate synced its term, the others timed out and stood too. A candidate counts itself only after its sync,
so its requests need not wait. That one change gave these times, from a power cut to the next commit (simulated, median / longest of 200, in ms):

| a sync takes | seats | requests wait | they do not |
|---|---|---|---|
| 1 ms | 3 | 195 / 309 | 196 / 300 |
| 30 ms | 3 | 496 / 628 | 412 / 514 |
| 80 ms | 3 | 1,455 / 1,660 | 781 / 914 |
| 80 ms | 5 | 1,513 / 7,387 | 754 / 877 |
| 300 ms | 3 | 12,241 / 18,748 | 2,321 / 2,674 |

The first column's code is today's with `Body::VoteRequest` added to `must_wait` in `member/outbox.rs`.

### Smaller ones

| decision | why |
|---|---|
| A closed connection starts the election at once | A killed leader costs 22 ms and not 196 (simulated medians). Pre-vote makes a wrong hint harmless |
| Time is the ticks that a member has run | A pause of the whole site deposes nobody |
| A leader whose disk hangs hands over, and does not fall silent | No wait reached 50 ms. The prototype took 0.40 to 0.54 s |
| A leader that commits nothing for 3 s among sound members makes way | Heartbeats alone would keep it in office on a link that drops large packets |
| The vote is not stored | A member grants only a vote that raises its term |
| The snapshot has a register of its own, with its point | Compaction never holds up a commit, and no two files must change together |
| Snapshots are one frame, on a second connection | No protocol for pieces, and no heartbeat behind 200 MB |
| Adopting the far end's checkpoint is an entry that becomes the snapshot | A snapshot that only the leader had would pass for committed |
| A thread for each connection | There are at most sixteen, and encryption stays off the member's thread |

## Figures

    cargo run --release -p scree-group-net --example failover -- --folder target --faults 10

All members shared four cores and one disk, on a machine with a load average of 50 to 110. **The tails and top rates are that machine's, and need a quiet run.**
Messages have 1 KB, with a batch each millisecond. There was no mesh and no client. Each cell has three runs, taken in turn.

| folder | seats | commit at 40,000 a second: median, ms | p99, ms | top rate, thousands a second |
|---|---|---|---|---|
| disk | 1 | 0.62 / 0.79 / 1.16 | 28 / 46 / 9 | 786 / 258 / 270 |
| disk | 3 | 1.05 / 1.48 / 1.61 | 26 / 18 / 29 | 308 / 266 / 227 |
| memory | 1 | 0.19 / 0.17 / 0.18 | 2.8 / 4.8 / 1.7 | 1,519 / 1,724 / 1,597 |
| memory | 3 | 0.52 / 0.52 / 0.55 | 13 / 8.6 / 4.5 | 553 / 387 / 556 |

The floor for a commit is one sync and one round trip, and a simulated story holds the member to that. Replication adds 0.35 ms: two more threads to wake in
each direction, and 40 KB through TLS and loopback. At the top rate in memory the four cores were full, four fifths of it in the kernel.

| from the fault to another member's first commit | 3 seats: median / longest of 10, ms | 5 seats, of 3 |
|---|---|---|
| handover | 8 / 15 | 13 / 15 |
| killed | 32 / 41 | 36 / 47 |
| killed, and back on an empty disk | 39 / 62 | 43 / 56 |
| paused, which looks like a power cut | 194 / 282 | 220 / 312 |

## Checks

**The model** ([`tests/model`](../crates/group/tests/model/main.rs)) has a site that is restored, emptied or excuses a seat, with elections as single steps. The rules hold for
any three faults and three elections (61 million states), and any two and four (79 million). A second model has sessions among three leaders and three receivers (84 million).
Each of twelve weakenings has a counterexample. Two of them are duties of the wiring that mend 2 did not spell out:

- The site must not number its incarnation itself, even if it has nothing to adopt.
- **Every** session must tell the far end the incarnation, and the far end must commit it. Otherwise one that was lost grants a number twice.

A breadth-first search from a fresh site ran out of 20 GB, since the counterexamples took up to seven elections. From a site with a past they take three.

**The simulation** passed seeds 100,000 to 119,999, with 9.2 million entries committed and 2.9 million reads.
After changes to the log had shifted its timing, **one of the same 20,000 failed:** 107,484, by [a retired roster](#a-retired-roster-could-elect). The counts are of the first run.

| fault | times | fault | times |
|---|---|---|---|
| kills and power cuts | 341,777 | disks emptied, rolled back or damaged | 178,060 |
| power cuts of the site | 172,167 | backups of two moments | 43,110 |
| crashes within a write | 60,696 | sites restored | 46,980 |
| partitions and one-way cuts | 272,109 | seats excused | 23,691 |
| pauses and hung disks | 350,109 | members replaced, groups grown | 40,214 |

**Planted bugs.** All of the first 22 were caught. Of 1,000 random seeds, between 1 and 1,000 catch each of 17. Five need a timing that those seeds did not hit, and only a named story catches them:
`any-life-will-do`, `counts-stale-acks`, `repeats-votes`, `reset-keeps-its-life` and `read-shares-an-earlier-round`.
The first checker looked only at what was committed. It missed two bugs altogether, and an acknowledgement before its sync showed in 1.5% of seeds. Comparing each start
with what the machine had promised made that 61%.

## Two losses that were closed

### A backup of two moments could mislabel batches

A batch is stored without its index and term. If the segments were from before a cut and the register from after, dead batches counted as the new term's, and could win a cold election.
5 seeds of 6,000 lost or invented an entry that way. No crash can do it.

| option | verdict |
|---|---|
| The application vets the tail | A receiver's batches have the sender's bytes, and cannot name its points |
| One tag for each write, in an entry of its own, as first planned | A later *snapshot* can lie in the midst of a dead write, where there is no tag to check. And a power cut can keep a record and lose its tag |
| **Each batch carries its point's digest, under its own checksum** | 8 bytes a batch, and no sync |

A start tries each copy of a position, and then cuts every file at its first record that is not the log's. Without that a reader could find a dead copy beside a good one.

### A retired roster could elect

In seed 107,484 one seat was excused and another replaced, and both old machines ran on. The third had the new roster only on its disk, and was emptied. The three won a cold election without
what had been accepted since. Nothing that they held could tell them, so the memory has to be outside the data folders.

The plan was that the far end refuses an old roster, and that the commands wait for the configs. **The first alone is not enough, which was my wrong guess.** The three cannot take a batch, but they make
each other current. Two of them then hear of the new roster, and win a warm election under it. And a wait in a command binds nobody who copies files by hand. So there are three rules, all in the core:

1. A roster from a peer only retires keys. A member works with a new key only once its config has it, and a cold election needs that of each voter.
2. The far end's `Witness` refuses a roster that it has seen replaced. Nothing else makes the `Incarnation` that a cold group needs.
3. A member begins a new life at a change of keys, if it has yet to get its incarnation or a majority was replaced. Otherwise it does so if it then meets an incarnation that it has missed. That last part has a story, and is not in the model.

The first suffices while configs last. The others are for a config that goes back with its disk, and for a whole site that was replaced.
Its price is that a newcomer joins only once the leader has the new charter, which the mesh needs anyway. I also considered letting a newcomer count only once the far end has heard of it.
That needs no config, but a member could then not be replaced while the mesh is down.

[`model/rosters.rs`](../crates/group/tests/model/rosters.rs) has an excuse, two emptied disks and up to two replacements. The rules hold in 8.7 million states, and each has a counterexample without it.

Five bugs were planted in these two mends. All 27 are caught, by 100 seeds or a story. Seeds 100,000 to 119,999 then had one failure, 104,407: a member had cut its log for a new term, lost power,
and come back in the old one. No commit rested on that, but the term is now stored first. With all mends, seeds 200,000 to 219,999 pass.

## Limits

- Machines that were replaced or excused, and are a majority of their roster, go on committing among themselves until they hear of it. The far end saves none of that.
- Notes live in a register that is written whole. A sender compacts only what is saved, so it grows with each session of an outage. Notes must stay rare.
- An adoption is written to that register too, so a large checkpoint goes to disk four times.
- A member that lies can spoil the log. The fuzzer only shows that it did not crash another.
- The elections' own exhaustive model was the prototype's, and is not in the repository. Its counterexamples are stories in `group-sim`.

## The mends

| | in the core | elsewhere |
|---|---|---|
| 1. A replaced machine | [the three rules](#a-retired-roster-could-elect) | the office signs a `Roster`; the far end keeps the `Witness` |
| 2. One backup erases messages | cold elections are logged; no batch before an election in a granted incarnation | the far end grants and remembers numbers |
| 3. A term won twice | all | [old segments are hidden](member-folders.md#which-segments-count) |
| 4. A crash relabels batches | all, also for backups | |
| 5. A dropped tail | all | [damage is written again from memory](member-folders.md#damage-after-the-snapshot) |
| 6. Growth | `found`; seats change only at a start | [the anchor and its ring are taken in](member-folders.md#growth) |
| 7. A deposed sender | notes and ReadIndex; modelled | `seated/reign.rs` of the stream |
| 8. Heartbeats lag | soft state and notes | `CATCHING_UP`; exclusions |
| 9. A re-elected member | `Event::Lead` for each term | a new life and seam each time |
| 10. Serving without an anchor | | members have none |
| 11 to 13. Lone ends | not about groups | |
| 14, 15. Slow and stalled disks | all | |
| 16. Excusing | `excuse`, and the warning in `Wait` | the command and its certificate |
