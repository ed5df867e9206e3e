# A failover without a handshake

**Summary.** A group's leader runs the same sender or receiver as a lone end, on the group's log in place of two disks (`crates/stream/src/seated`).
The plan was that a failover should look like a restart to the far end. Instead the session itself is replicated, and the next leader carries on with it.
That about halves the longest wait. A message also waits for no particular disk, not even the leader's. [docs/stream.md](../crates/stream/README.md#groups) has the rules.

## The problem

[The core](groups.md) replaces a killed leader in 30 to 60 ms. A restart's handshake then takes four round trips of the mesh before the sender answers: status, claim, verdict and
backlog. That is 120 ms on `corvane` at best, and any of them can lose a packet to a corrupt relay. A handover is to cost no more than 250 ms in all.

The handshake is there because a lone end cannot tell that its disk is old. A group that has kept a current majority can.

## Decisions

### The session is replicated

| option | verdict |
|---|---|
| A handshake at each election | Kept for cold elections, and for a far end that has lost the session |
| The successor inherits the ballot, and claims the last challenge at once | Not built. It saves one trip of four, and a deposed leader would hold the same nonce |
| The successor resumes the session in a new *leg* | Chosen. A leg's number is mixed into the session's name, so no item or status grew for it |

Each batch that any leader sends is committed, so all leaders of a session send one chain. Nothing of the old one has to be fenced off.

The longest wait of any message when a leader is killed, in ms, for three seeds of the simulator at fc095fd7. The workload is `corvane --members 3 --seconds 7 --seed 5`, with
a round trip of 29 ms and the kill at 4.5 s. Syncs take 0.2 to 0.5 ms, and CPU is free.

| | the sender's | the receiver's |
|---|---|---|
| a handshake (`Tenure::inherited` gives `None`) | 187 / 198 / 221 | 134 / 154 / 156 |
| resumed, with requests taken once the backlog is saved | 102 / 149 / 120 | 68 / 84 / 86 |
| resumed, with requests taken at the first receipt | 88 / 131 / 103 | the same |

The last row came from real processes, where the backlog took 0.24 to 0.32 s to be saved. Its first version had three holes, found by reading:

- A deposed receiver could follow the new leg and give a stale receipt. Or the receiver's successor could go back to the old leg, and give the deposed sender a later one. Either lowers *saved*.
  So a receiver's group now commits a leg before it grants in it.
- A dated name may be forgotten while it has unsaved messages. The new leader would report its saved count as 0, so it waits for that backlog.
- A torn request behind the backlog could not be dropped. It waits then too.

### A torn request is dropped by an adoption

A leader can die with only the front of a large request committed.

| option | verdict |
|---|---|
| One entry for a whole request | Entries and batches would no longer match one to one, which the segments rely on |
| The successor closes the request | A part of a request would be output, and its last batch says that it goes on |
| The successor adopts its own checkpoint at the last whole request | Chosen. The core had that already, and the front was never accepted, sent or read |

A snapshot must be at a saved mark, so a sender first has its backlog saved.

### A message waits for any majority

At first an append was done only when the leader's own disk had it too, since readers use its segments. One slow disk then slowed the stream, and the core hands over only when a disk hangs.
Now readers get the newest batches from memory, and only the check of a repeat against the log waits for that disk.

| median wait, ms; the same workload without the kill | |
|---|---|
| a lone pair | 32.9 / 31.7 / 30.1 |
| groups, one append at a time | 32.8 / 33.2 / 32.6 |
| groups, up to four | 32.0 / 33.0 / 32.7 |
| both leaders' syncs take 30 ms, and appends wait for them (fc095fd7) | 120 / 127 / 128 |
| the same, and they do not (77c9b3ba) | 33.0 / 33.2 / 32.5 |

Overlap gains nothing that these runs can tell from their noise, since the members are 0.3 ms apart. It is for members that are further apart, which was not measured.
A new batch is sealed when the leader's disk is free, and not whenever there is room for another append. The latter would only queue small batches behind a sync.

On one quiet host, real groups waited 5.5 ms longer than a lone pair, against an aim of 3. That was at fb2cb891, before this change, with six logs on one disk.

### One gate for a deposed leader

Mend 7 asks for a ReadIndex before each session, echo and clearance. All of those are in the sender's status, or answer it, and that status rarely changes.
So `seated/reign.rs` holds it back at both ends, and the two machines know nothing of ReadIndex. Receipts pass at once.

A deposed sender also takes its successor for a rival and stops as fenced. That was not among the mends. A stop now waits for a ReadIndex too.

### Smaller ones

| decision | why |
|---|---|
| *Saved* is not committed. Followers hear it with the heartbeats | A note is a sync of a register. A new leader asks the receiver anyway |
| An incarnation is granted within a session | Outside one, replayed requests would each use up a number and a sync |
| A leader under an old roster is ignored, and not dismissed | Its status may be a replay from a leader that now has the new one |
| The far end hears of a roster only after a ReadIndex | It refuses earlier ones for good, and a successor might not have had the news |
| A lost site demands no bookmarks | Its old leader went with its disks. I wrongly spared a *replaced* majority too, whose old machines may run on. That gave a wrong answer, and its successors now demand them |
| A worker encodes each snapshot | It can have 256 MB, and the leader's heartbeats would wait |

## Checks

`scree-trial --groups` plays ends of 1, 3 and 5 seats. It has the lone trial's crashes, disks and mesh, but no clones or lost anchors. To those it adds partitions, handovers,
replaced and excused members, lost sites, growth and requests of several batches. Every leader, deposed or not, is joined to the far end, and clients try them all.
The stories in `testing/trial/tests/groups` have mends 2 and 6 to 9. The others are the core's, or not about groups.

Seeds 700,000 to 709,999 passed at 77c9b3ba. Of the next 5,000, at b9a7c772, two failed: the last row below.
With that mended, 710,000 to 723,999 passed at af14d1ea. After the last mend, **14,500 new seeds from 730,000 passed** at 8d9705ef.

What earlier seeds found in the product:

| seed | at | bug |
|---|---|---|
| 93 | 0cac34d0 | A loss. A compaction hid the unsaved batches of an earlier start, at every member |
| 1964 | b37af616 | Readers were served behind. A receiver on a full disk spares them the wait if it is not seen to be old. But a restored group cannot see that, and a new sender knew of six saved messages too few. Only lone pairs make that exception now |
| 12792 | 3abca1f0 | A stall. The roster changed while an incarnation was on its way, and the leader never asked again |
| 710318 | b9a7c772 | A false stop. A restored receiver had a write that was never committed. I had seen that case, and wrongly took it for too rare to meet |

All 14 planted bugs are caught, at 77c9b3ba with the main line merged. Seven are caught only by a story in so few seeds.

| bug | seeds that fail, of 64 | stories |
|---|---|---|
| `cold-group-resumes` | 38 | 13 |
| `done-when-proposed` | 19 | 10 |
| `cold-is-not-logged` | 13 | 5 |
| `follower-saves-all` | 7 | 4 |
| `session-is-not-withdrawn` | 3 | 1 |
| `cold-majority` | 2 | 3 |
| `no-read-index-for-calls` | 1 | 3 |
| `no-read-index-for-statuses` | 0 | 3 |
| `ack-before-sync`, `any-roster-is-welcome`, `deposed-leader-stops`, `incarnation-is-forgotten`, `leg-is-not-committed`, `torn-request-stays` | 0 | 1 each |

## Limits

- A majority of machines that were all replaced, and that run on, give old counts and accept what is never saved. A call with a bookmark notices.
- If both sites are restored at once, only a mark or a bookmark notices. Lone ends have their anchors for that.
- After a handshake, a receiver whose disks are full of unconfirmed messages holds its readers if either end is a group. They must go on with `allow_behind`, or the disks must be given room.
- Members decode an adopted checkpoint on their main thread. With millions of names that may cost an election.
