# Asking the neighbours at each start

**The problem.** An endpoint that is restored whole cannot know of withdrawals since. We had called that beyond repair, but the argument holds only if *all* relays withhold the
log. An independent test had an honest neighbour answer a second late, and the receiver put out a thief's message after 0.19 s.

## How long to wait

Relays of 0.4.0 already answer `Ask` with how far their log goes, and call back with the rest. So there is no new message.

| Option | Outcome |
|---|---|
| 3 s for everybody, as first planned | Not enough, by reading. A relay that has called the absent endpoint in vain has backed off to 8 s. It answers at once, and brings the log later. |
| 12 s for one that says it has more | Failed in simulation after an outage of 24 s. A dial can hang for 10 s before that backoff. We had counted on the kernel's retransmission, which does not come once the request was acknowledged. |
| **3 s for a silent one, and 20 s for one that says it has more** | Holds for each outage from 0 to 44 s, among 200 neighbours that deny the change. |
| Have the callee send the log, or a signed proof, in its answer | Not built. Anybody could then download the topology, and a liar would pose as an old relay, so the long bound would stay until those are refused. |

The claim is not signed, so **one corrupt neighbour can add 20 s to each start of a single endpoint or a whole group.** We took that over a restore that fails beside an honest relay.
A refused connection counts as silence, since a site's machines start in any order. It is tried again every 100 ms.
The first calls are not paced, or 3 s would reach only 76 neighbours. Time is counted in steps that the process has really made, so a pause does not use it up.

Each neighbour's time runs from its first call, so [liars gain nothing by taking turns](bugs/neighbours-hold-a-start-in-turns.md). A restart that is [as good as a pause](restart-as-a-pause.md) waits 0.3 s for silent ones.

## Where to wait

| Option | Outcome (by reading) |
|---|---|
| Before the start, in `catch_up` | The status, the stored messages and a group's election would all wait. |
| Do not open the far end's packets | The far end would blame honest relays for the silence, and withdrawn relays would have their links. |
| Do not run the mesh loop | Its connections are no longer read once 8 packets wait. The log comes to the same port, so a thief could have kept it out. |
| **Hold the loop, and keep reading** | The machine takes reloads, and seems paused. Each caller may leave 64 KiB, and is cut off beyond that. The release is queued behind the reload. |

## Groups

A member that has just started can be elected at once. So a leader whose own wait is over says so, members pass that on, and whoever trusts no more keys than they do stops waiting.
Only a leader may begin that. A follower with a broken line would give up after 3 s, and end the wait of members to whom the log is on its way.

## A race that it showed

A change that was published at one end, and at once at the other, was refused there in 2 runs of 14, and in none of 12 with 0.5.0. The second `publish` was asking for objections when the change
arrived, which voids its roll call, and then took the new sender for the old. It now stops asking (`no_objection_holds_against_a_change_that_the_mesh_has_brought_meanwhile`).

## Cost

Seconds from the start of a single endpoint to the next saved message, on loopback with four relays. Five starts of each end, on three shared cores.

| | 0.5.0 | now |
|---|---|---|
| All neighbours answer | 0.07 to 0.20 | 0.06 to 0.16 |
| One is down | 0.08 to 0.25 | 3.07 to 3.15 |

Among real relays of 0.4.0 and of 0.5.0, a receiver that was restored after 21 s had the change in 0.3 s, and stored nothing of the thief's.
