# When a leader yields

Raft replaces a leader that its peers do not hear. One that they hear, and that cannot write, read or reach the far end, stayed
for good. The rigs missed that because they mended each fault before they asked for progress. Each seed of the groups' trial now ends with
a lasting fault at each leader.

Yielding only ever begins an ordinary handover, so it touches no rule of safety. Fitness is kept apart from `is_stalled`, which
bars elections: a group whose disks all have a bad sector must still elect.

## Disks

Fitness has four grades, and a leader yields only to a strictly better one. So equal faults, such as three full disks, cause no handover.
The older rule, for a leader that the others commit without, stays: it has proof, and so needs only 250 ms.

## Paths

| Option | Verdict |
|---|---|
| Yield to a follower that has a path | No follower can know. It sends nothing through the mesh. |
| Rotate whenever the far end is silent | Not built. A new receiving leader holds its readers until it has heard the sender, so every outage of the sender would lock readers out. |
| Yield if a follower has a link that the leader lacks | Chosen. An honest path begins with a link, so no other follower can do better. |

A leader keeps up only the links that it uses. So in trouble it tries those that its followers hear, for 3 s. Trouble is silence, or
messages that have waited 3 s: a corrupt neighbour can pass signs of life and no data. The receiver cannot see that, so the sender's status says it.

A corrupt neighbour can also answer only the followers. That has no effect while the stream keeps up. Otherwise each member's patience
about doubles with each handover. For silence it ends at 64 s, so that a long outage is not followed by a long wait. For a trickle it has
no end, so that some leader always gets time to warm up.

| Real processes on one machine | Until all was saved |
|---|---|
| The leader's one useful link is cut | 5 s |
| Its other path is policed to 40 KB/s, and 20 MB wait, at the sender or the receiver | 17 and 18 s |
| The ends are cut apart for 30 s, and all members have the same links | no handover |

A link that is alive and narrow shows only by [trying each member](bugs/leader-behind-a-narrow-link-stays.md).

## The trial's demand

It first demanded a new leader after every lasting fault. In 7 of 1,200 seeds a sender whose reads all failed stayed, with the stream
flowing: its short log was pruned or refilled within the second, and nobody needed it. That demand was wrong for this case. In its place
the emptied receiver at the end of a seed must now be backfilled while the sending leader's reads fail.
