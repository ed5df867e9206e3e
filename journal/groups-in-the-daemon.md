# Groups in the daemon, and for operators

**Summary.** A member runs the lone end's driver, with one more transport. Each call is tied to a term. Routes and exclusions travel
beside the group's log, and not in it. An election after a handover takes 2 to 16 ms, and yet messages first waited 0.6 s. Most of that
was [the successor's first flood](#where-a-handovers-time-went), which the simulator does not charge for.

## Decisions

| question | chosen | the other way, and why not |
|---|---|---|
| Where is the group's signed roster kept? | After the charter, in the same file | A file of its own: two files cannot be installed in one step, and each procedure would gain a line |
| When does its serial rise? | When the seats change | With each charter: members stop working together until all have it, for a change that only added a relay |
| How does a member change its key? | By `replace` | Two keys for a while, as a lone end has: a roster has one for each seat, and the others carry the stream meanwhile |
| Who feeds a peer's frames to the member? | The connection's own thread | The thread for news: one more wake-up in each commit |
| When does the health check say `SERVING`? | Once the leader has caught up. `scree.v1.Leader` says so at the election | At the election for both: a leader whose far end is down would look ready |
| What does a call meet while a new leader catches up? | Its first request is held, for 1 s at most | `CATCHING_UP`: clients then pause for 20 to 50 ms, or longer |

### Exclusions need no consensus

The plan was to commit each exclusion's name as a note, and to fetch the evidence. But notes live in a register that is written whole, and the adversary decides how
fast exclusions come. The fetch would have been needed anyway, for evidence and for an emptied disk. The list only grows and has no order, so the fetch alone does all:
[members tell each other](../crates/endpoint/src/site/case_exchange.rs) what they have stored, and list a case once a majority has it. Any later majority then has it too.

That costs a member some 100 bytes of memory for each case ever made, where a lone end's memory is bounded, and its start reads all volumes. A member that was emptied and is elected at once may list too few for a moment.
Also, nothing makes an election wait for the exchange, so disks that are emptied within a second of each other can lose a case. Only evidence is lost then.

### A leader that has lost only its line

Its peers hear it, so no election comes, and the stream stands for good. My first idea was to hand over when the far end is silent. But then the lead goes round while the far end is merely down, and
each new sender refuses what the old one would have taken into its window. So a leader makes way only if it hears **no neighbour while a peer hears some**.
It does not notice a line that is merely bad, nor one on which a corrupt neighbour still answers.

## Where a handover's time went

These are runs of `scree-lab run` on `corvane --members 3` over TCP, with 600 real relays and the logs in memory. Each row is one run, on a host with a load average of 100 to 590, where the
p99 between the faults was 70 to 300 ms. So they show causes, and are no benchmark. Each row includes those above it.

| | a new sender serves after, ms | longest wait around its handover, ms | around a paused leader, ms |
|---|---|---|---|
| as first wired | 240, 320 | 620, about 550 | 1,070 |
| it answers at its first receipt, and not once all that it inherited is saved | 230 to 290 | 570 to 910 | 1,250, 1,360 |
| it knows its ticket, and sends at full pace at once | 200 to 260 | 620 to 710 | 1,030, 1,000 |
| it sends no first flood | 60 to 90 | 220 to 350 | 590, 810 |
| the same, at a calmer moment | 60 to 70 | 170 to 220 | 480, 420 |
| **with the coded router, over QUIC** | **50 to 90** | **180 to 230** | **500, 620** |

The receiver's handovers cost 110 to 430 ms, and 90 to 190 in the last two runs.

I guessed wrong twice. The first two changes each remove a round trip or more, and **neither showed any gain by itself**. In the simulator they had already brought the longest wait down to 95 ms.
A trace of the real processes showed the first packet arrive after 28 ms, and then almost nothing for 200 ms. My third guess was cold TCP windows, but QUIC stalled alike.
The flood is some 19,000 frames and 1,200 dials, and relays that share a host do nothing else meanwhile. The third change was not run without the first two.

[An earlier entry](members-in-the-mesh.md#warm-followers) found it wrong to send at full pace, since the far end threw away all before the ticket.
Tickets now count up, so the leader can tell its followers the next. If that is stale, as when both ends fail at once, the successor loses a round trip and what it sent in it.

It also found it wrong to spare the flood, and on `field` that still holds. So a successor floods if its predecessor was losing 15% or more. In the simulator, with three seeds of `field`,
the longest wait after the first killed sender was 1,120, 880 and 820 ms without a flood, and 940, 440 and 640 with that rule.

My version of the first change had three holes, which a review found and 1,000 seeds of the trial did not: a panic, and two ways for `saved` to fall. Commit 27de99f7 mends them.

## What a member costs

By thread, in cores, at 40,000 messages a second over two relays, with all logs on one disk. It is one run on the same busy host.

| | zeroing spare segments | commits | from peers | to peers | all |
|---|---|---|---|---|---|
| a follower | 0.15 to 0.20 | 0.11 | 0.10 | 0.03 | 0.48 |
| a leader, beyond a lone end | 0.10 | none | 0.10 | 0.11 | 0.3 to 0.4 |

On 12 cores, 20 s of `corvane --members 3` with real syncs had no election.

## Open

- No wait over 250 ms in a handover was seen in two runs of one workload, with the logs in memory. A restart of all six in turn was not timed.
- `lone_ends_grow_into_groups…` once ran out of patience, with six tests on three cores beside compilers. The stream fell behind its 2,000 messages a second, and stayed there. Nothing was wrong in what it output.
- Members' settings are their own. Only `readers` is compared, and only for a warning.
- A monitor's certificate needs `--admin`, and so may also hand over and excuse.
