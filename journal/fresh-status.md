# A good status needs fresh evidence

## The problem

Every runbook waits for `scree status` to exit with 0, and that meant only that no bad news had arrived. Run back to back, the steps for a lost disk
[emptied both ends](bugs/status-is-ok-before-an-empty-disk-is-backfilled.md), and a rolling restart
[stopped a group](bugs/rolling-restart-by-the-guide-stops-a-group.md). Our drills had hidden this by asking each node.

## The design

`/status?fresh` has the leader do three things at once, for at most 5 s:

1. It probes its own disk.
2. It gossips a random number with its term and committed position. Each member probes its disk, waits up to 2 s to have synced that position, and
   answers with its holes and findings. One in another term does not answer, so a deposed leader confirms nothing.
3. It raises a count in its status. The far end's leader does steps 1 and 2, and echoes the count with the gravest thing that it has found.

A follower passes the question to its leader. One round is out at a time, and those who come meanwhile share the next. Probes are at least 25 ms apart. A critical
finding ends the wait. A finding counts against the far end unless it is listed as harmless to the copies, so a new one errs on the safe side.

## What else was considered

None of these was built or measured.

| Option | Why not |
|---|---|
| Shorter timeouts for silence | It narrows the race, and raises false alarms under attack. |
| The command asks each node | It would need both ends' addresses and a route to them, which operators at one site lack. |
| The readers' echo | It is answered at once, and so proves life but not the members or the disk. Each read would otherwise start a roll call. |
| Items in place of statuses | They queue behind the backlog, and the receiver would have to find routes of its own. Statuses ride on acknowledgements. |
| A longer status | The receiver's was already 544 bytes of 544, and older relays enforce that bound. The inquiry shares its room with the stop. |
| Every `/status` asks | The page, monitors and commands that only look for the leader would wait, and would fill a narrow line with statuses. |

## Costs

`scree status` takes a round trip and a sync. An absent member at one end now makes the other end's status a warning, so maintenance goes through all machines one at
a time. A round trip of over 5 s never gives 0.
