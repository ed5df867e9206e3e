# A member's folder

**Summary.** Raft gives a member the log after the snapshot. All before it is kept as a lone end keeps it, by the same code, and holes are refilled from the other members.
[The stream layer](../crates/stream/FORMATS.md#a-members-folder) has the rules. This entry has the choices. Unless it gives a figure, an option was weighed by reading and not built.

## The problem

A snapshot is a checkpoint, and brings no messages. So a newcomer can lead while it holds none of the history, and its readers and the far end then ask it for that.
A member can also hold segments of a history that was given up, under a snapshot that is true.

## Which segments count

A lone end ties its files by *writer*, which is one start of the process, since a start writes one chain. A member does not: Raft cuts its log, and it writes on.
A backup with a file from before a cut would then pass for tied. So a member goes on as a new writer after each cut and each installed snapshot, and the ties' code stays as it was.
That drops the spare file, so the next commits go to a growing one.

**What failed.** A lone end ties the tail of its earlier start at its first append. A follower appends nothing by itself, and so hid that tail at the second compaction after a start.
The trial found it in its first 200 seeds, where all members had restarted and none showed those positions. A compaction now ties what it passes.

## Refills

| option | verdict |
|---|---|
| Run the far end's `Pull` and `Supply` for each peer, as first planned | They rely on a session that loses nothing. Frames between members may be lost |
| Send whole segment files | Their bounds differ between members, and each batch must be checked anyway |
| **Ask for one fetch of 1 MiB at a time, and ask again after 2 s** | Neither side keeps a session. The next is asked for while up to 8 MiB are being written |

A follower is asked before the leader, so a refill shares no connection with the appends. Holdings go in messages of their own after each tending, since soft state is sent five times as often.
A peer's word counts only as far as its seams show it to be of the same history. That goes for its batches, floors, ages and confirmations.

A peer *denies* a position by leaving it out of its holdings, so a denial is never stale for long. A silent member denies nothing.
The price is that a true loss is not reported while any member of either end is down. Readers wait instead.

With real processes at 40,000 messages a second, a receiver's follower was emptied after 7 s, and had 280 MB to get. The median wait until saved was 16 to 21 ms in the seconds before,
20 to 23 ms in the three after, and then 17 to 20. The 99th percentile was 35 to 47 ms, and 77 in the second of the restart.
That is one run of an unoptimised build, with all six members on one disk and a load average of 300, so it only shows that nothing stalls.

## Damage after the snapshot

The plan was to restart the member. But all of those batches are in its memory, so it writes them again. That costs no life, and also works if all members have the damage.
At a start, damage makes it an old disk. Read errors fail the start instead, since a fault of shared storage would make all members cut their logs at once.

## Pruning

Only the leader talks to the far end, so only it raises a floor. Followers take the floors from their peers, and drop what is below those and beyond their own limits.
Floors are not committed: one that is lost only keeps more. The far end hears of a hole as long as the *leader* has one, even if a follower could fill it, and so keeps its copy until then.

**A full group could not be cured.** The usual remedy is to set a limit and restart. But the last leader has batches that the others had no room for, no later entry can pass those, and pruning needs a leader.
So each member sets aside room for what a leader can have under way, which is 16 MiB. Batches get it only while an election or a note waits behind them.

## Growth

A lone folder is opened as a lone end's, so the migrations and the ring need no second reader. A sender's unsaved batches are written again with their tags. A receiver's go into its checkpoint,
since a torn copy of them would look like a write in doubt. The snapshot is written last, and that one write decides.

A lone end can go on from an old, empty or damaged folder with the far end's help, and a member would drop what only the ring holds. So such an end refuses to grow.

A lone end still has its own store for the newest batches, and does not run as a group of one. Its ring and its second sync would have to move into the group's store for that.

## Limits

- A member has no milestones. A backup that is restored *over* its folder cuts the log back to that backup, and the rest is refilled. If over 2.8 GB would have to be read for that, it refuses to start.
- A leader on a full disk is refilled only by the far end.
