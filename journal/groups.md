# Groups: Raft on disks that go back

**Summary.** An endpoint is to become a group of 1, 3 or 5 members. The core of that is built: `crates/group` (member and store),
`crates/group-net` (transport) and `testing/group-sim`. **No endpoint uses it yet.** Between real processes it replaces a killed leader
in 30 to 60 ms, and a silent one in about 0.2 s. This entry has the decisions, the figures, [two open gaps](#open), and [the plan for the wiring](#the-wiring).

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
After changes to the log had shifted its timing, **one of the same 20,000 failed:** 107,484, by [the second gap](#open). The counts are of the first run.

| fault | times | fault | times |
|---|---|---|---|
| kills and power cuts | 341,777 | disks emptied, rolled back or damaged | 178,060 |
| power cuts of the site | 172,167 | backups of two moments | 43,110 |
| crashes within a write | 60,696 | sites restored | 46,980 |
| partitions and one-way cuts | 272,109 | seats excused | 23,691 |
| pauses and hung disks | 350,109 | members replaced, groups grown | 40,214 |

**Planted bugs.** All 22 are caught. Of 1,000 random seeds, between 1 and 1,000 catch each of 17. Five need a timing that those seeds did not hit, and only a named story catches them:
`any-life-will-do`, `counts-stale-acks`, `repeats-votes`, `reset-keeps-its-life` and `read-shares-an-earlier-round`.
The first checker looked only at what was committed. It missed two bugs altogether, and an acknowledgement before its sync showed in 1.5% of seeds. Comparing each start
with what the machine had promised made that 61%.

## Open

**A batch is stored without its index and term, so a backup of files from two moments can mislabel it.** No crash can. If the segments are from before a cut and the register from after,
dead batches count as the new term's, and can win a cold election. `Store::open_vetting` lets the application refuse such a tail, and the simulation's does, since its batches name the point that they follow.
Without that, 5 seeds of 6,000 lost or invented an entry. A receiver's batches have the sender's bytes and cannot name its points.

So step 1 below is a precondition. `store::tests::so_should_a_start_without_it` is expected to fail until then.

**Machines that all lack the news can elect under a retired roster.** In seed 107,484 one seat was excused and another replaced, and both old machines ran on. The third, which had the
new roster only on its disk, was emptied. The three won a cold election without what had been accepted since. Replacing a majority at once allows the same, and then two old machines that are still current need no third.
Nothing that they hold can tell them, and an entry in the log would not either. So the memory must be outside the data folders:

- The far end must commit the roster's serial with each session, and give neither a session nor an incarnation to a lower one (step 4).
- `excuse` and the next `member replace` must wait until each remaining member has the roster in its config (step 6).

Neither is modelled yet. The story `membership::nor_should_it_before` is expected to fail until then.

Other limits:

- Notes live in a register that is written whole. A sender compacts only what is saved, so it grows with each session of an outage. Notes must stay rare.
- An adoption is written to that register too, so a large checkpoint goes to disk four times.
- A member that lies can spoil the log. The fuzzer only shows that it did not crash another.
- The elections' own exhaustive model was the prototype's, and is not in the repository. Its counterexamples are stories in `group-sim`.

## The mends

| | in the core | left to the wiring |
|---|---|---|
| 1. A replaced machine | a minority of replaced machines | the office signs a `Roster` with each charter; retired rosters, above |
| 2. One backup erases messages | cold elections are logged; no batch before an election in a granted incarnation | the far end grants and remembers numbers |
| 3. A term won twice | all | hiding old segments below a snapshot |
| 4. A crash relabels batches | all, for crashes | mixed backups, above |
| 5. A dropped tail | all | damage that the scrubber finds beyond the snapshot must restart the member |
| 6. Growth | `found`; seats change only at a start | folding in the anchor and its ring |
| 7. A deposed sender | notes and ReadIndex; modelled | using them |
| 8. Heartbeats lag | soft state and notes | `CATCHING_UP`; exclusions |
| 9. A re-elected member | `Event::Lead` for each term | a new life and seam each time |
| 10. Serving without an anchor | | all |
| 11 to 13. Lone ends | not about groups | |
| 14, 15. Slow and stalled disks | all | |
| 16. Excusing | `excuse`, and the warning in `Wait` | the command, its certificate, and `--overrule` if both ends excuse |

## The wiring

This is against d157cc70, and none of it has been run. Short paths are under `crates/stream/src`. [The example](../crates/group-net/examples/failover/member.rs) shows the calling order.

**1. Close the gap.** Each write of `crates/log/src/appender.rs` has entries without a span. Let the caller give one an 8-byte tag, in the same write as its records, and let a start
read the tags. `Step::Batches` passes the digest of the point before its first batch, and `store/recovery.rs` of the group ends the log at a tag that differs. That costs no sync. Then delete `open_vetting`.

**2. One folder, two stores.** `Store::open` in `store/mod.rs` opens the `Log`, and hands a clone to `scree_group::Store::open`.

- The group's store alone appends and cuts beyond the snapshot. The stream's keeps reading, filling, scrubbing and pruning.
- `Snapshot::state` is the encoded `Checkpoint` and what the notes add up to. It replaces the registers `checkpoint`, `term` and `generation`. Members have no `doubt`, anchor or ring.
- `Tend::checkpoint` becomes `Member::compact`, at followers too. Keep each batch's `Point`, and the notes' sum there, until it is saved. A sender's follower learns the receipt from soft state.
- Prune no further than `Store::compacted`. Call the group's `Store::tend` for `Log::tend`. Run its jobs under `Reserve::spend_on`, but for batches.
- After `Event::Restore`, `store/ties.rs` must tie the older segments to the new mark, and hide the rest.

**3. A new `seated.rs`** implements `Endpoint` around a `Member`, the applied state, and an `Option` of a `Sender` or `Receiver`. At `Event::Lead` it builds that machine from memory, with a new life
and seam, so `Sender::open` and `Receiver::open` must be split at `Recovered`. At `Event::StepDown` it drops the machine, and ends its calls with `UNAVAILABLE`. It turns the machine's commits into proposals:

| `Commit` | becomes | done at |
|---|---|---|
| `Append` | `propose_batch` for each record | `Event::Commit` of the last. Readers get only up to `Member::stored` |
| `Term`, `Lineage`, `Anchor`; refusals, resets and exclusions | `propose_note`. Evidence can exceed a note, so commit the name and fetch the rest | `Event::Commit` |
| `Adopt` | `propose_adoption` | `Event::Restore` with its point |
| `Restore` | nothing, since the tail is committed. After an adoption, `propose_batch` for those that stay | the last commit |
| `Saved`, `Vouch`, `EndDoubt` | nothing | at once |

`Commits::busy` in `job.rs` becomes a queue, so that appends overlap. `Refusal::Full` and `HandingOver` mean "later", and are no failure of the disk.
A leader can die with only the front of a request committed (`Batch::is_continued`). Today a start hides that. In a group it cannot be cut, so either the successor closes the request, or the entries of one request
must become one. Decide that first.

**4. Sessions.** `Claim` and `Grant` in `wire.rs` each gain the author's `Member::incarnation`, whether it needs a new one, and the number that it grants. Each end commits a note with the session and
the far end's number before it acts. The number granted is one above both. An end that needs one adopts first if it must, and then calls `propose_incarnation`. It will step down and lead again, which takes a second session.
`recovery/admission.rs` must take a group's notes for its anchor. Both ends may be cold at once, which is why notes need no incarnation. Echoes, `sender/clearance.rs`, the counts for a new call, and the end that a reader is told all wait for a `begin_read` made after the question arrived.

**5. Backfill between members.** A snapshot leaves a hole, and a newcomer has nothing else.

- Each member puts `Log::held` into its soft state. `only_one_copy` and pruning at the sender go by the union.
- Add `Body::Direct` for the application's bytes, on the bulk lane, with at most 1 MiB under way so that appends do not wait.
- `backfill/pull.rs` and `supply.rs` run once for each peer as well as for the far end. `Chore::Fetch` and `Fill` stay, since a fill is checked against the marks. Followers need a `Keeper` without a session.
- A follower asks a peer that holds the span. The leader asks its followers and then the far end, and reports a loss only when all have denied it.

**6. The endpoint.** In `crates/endpoint`:

- `lib.rs` binds the members' port and starts `Transport`. Its arrivals go to `Driver::drive`. After each frame compare `Member::roster`, and call `set_roster`. `papers.rs` calls `handle_roster` on a reload.
- `driver.rs` gains the group's two workers, and drains `poll_transmit` beside `poll_port`. Nothing may hold its lock for 100 ms, or elections follow.
- Lead and step-down go to the port with the term. The leader's routes go into its soft state, which has 64 KiB, and followers import them.
- `watch/health.rs` says `SERVING` between those two events. `Report` feeds status, metrics and the page.
- The admin API gains `hand_over` and `excuse`. SIGTERM hands over first. A rolling restart waits for `may_fail` to be above 0.
- The lab's `isolate` drops frames around `Transport`.

**7. Lone ends and growth.** A lone member's every start is cold, so it gets its incarnation in its first session, before which it takes nothing today either. It keeps its anchor, opens with `OnDamage::Refuse`,
and needs the ring synced beside `Step::Batches`, for which the store has no hook yet. Do this last, and until then grow a folder at its start: fold in the ring, call `found` with the checkpoint, and retire the anchor.
Until the newcomers are current and refilled, the old disk is still the only copy.

**8. Tests.** `testing/trial` drives `Endpoint`, so step 3 gives it groups. It can take its network and its budget of old disks from `group-sim`.
