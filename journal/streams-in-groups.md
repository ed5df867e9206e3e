# Streams in groups, and a site without `main`

Groups refused further streams, so a site had to choose between surviving a machine's loss and getting results back. And a `main` that could
not open kept the whole endpoint from starting.

## One leader for a site

Clients expect one address and one leader for a site, and relays feed only one member. Only the last of these designs was built.

| Design | For | Against |
|---|---|---|
| One Raft log for all streams | One election | One full or damaged stream stops all. Snapshots, anchors and recovery epochs would all change |
| A leader for each stream, behind `main`'s as a gateway | Any member can serve any stream | Clients must find several leaders, and each item crosses the site once more |
| Only `main`'s leader stands in the other streams' elections | No handovers | Its log may be the shorter in some stream, which then can elect nobody |
| **Free elections, and `main`'s leader claims the others** | No rule of elections, commits or recovery changes | A handover more after some failovers. Nothing is served while `main` has no leader |

The member that has the way into the mesh asks any other leader of a further stream to hand over, every 5 ms until that has happened. A leader that
is not the site's serves no client. The followers stand in the order of their seats in every stream, so the same one should often win them all.

**A leader that cannot serve a stream makes way.** The first idea was to lower its fitness in `main`. But with one stream broken at all members,
all would be equally unfit, and a second stream's failure would move nothing. So each member tells the sum of its streams' fitness, and the leader
yields to a higher one. That patience doubles without bound, so that it loses against a leader's lack of links if no member is free of both.
This cause of a handover is the only change in the group crate.

**Each stream has connections of its own,** on the members' one port, bound to its id in the greeting. On shared ones a bulk stream's appends would
delay the commands', and a stream whose lock is held would block the reader for all. The price is twelve threads for each stream in a group of three.

**The mesh keeps the further streams' statuses from term to term.** `main` can be elected anew on the same member, as after each cold start, while
another stream's machine lives on and has no reason to repeat its status. Its lost items are a gap like any other.

## A status of 0

Each stream asks its own members and its own far end, so a member that lacks a stream is absent in it. That left three holes, found by reading.

| Hole | Now |
|---|---|
| Only a follower knows of a stream | `main`'s roll call compares the members' lists, and the far site is told |
| A follower is asked, and only its leader hears how many streams the far site has | The leader's verdict includes that. A member that steps down forgets the count |
| `may_fail` and `waits_for` were `main`'s | They cover all streams |

The first version made a difference between members a finding of `main`. While a stream is being added, no command then said whether the next
member may restart. `scree status --stream main` now leaves such findings out.

## A site without `main`

`main` now opens on a thread of its own like the others, which removed the second copy of that wiring. The site's exclusions and notes lie in its
folders. If those cannot be used they are kept in memory, and the process starts again once they can. That start dropped the evidence found meanwhile, which is now copied into the folder first. A crash before then still loses it.
Moving them out of `main`'s folders would have
changed what a backup and a replaced disk mean. A lock that another process holds, a later format and an old charter still stop the start.

Only `main` hears of a takeover. Without it, a replaced machine would accept messages that are never saved, and take its successor's packets. The far
end knows its twins by their statuses, so such a machine gives one that no stream understands. It leaves the mesh once a packet names it as a twin.

Left open: a `main` whose volume *hangs* at the start still holds up the site, since the other streams' usual folders lie on it. And in a group, no
stream is served while `main` cannot elect, as when it is damaged at two members of three. That needs an election for the site itself, with terms that relays accept.

## What was measured

All of it ran on real processes, in a build without link-time optimisation, on three cores of a host whose load average was 45 to 470. So the
counts hold, and the times say little. The outside check has four streams, and takes each disk as soon as the status allows.

| What | Result |
|---|---|
| The check's storms on seeds 7201 to 7210, before `main` opened as the others do | 10 of 10 hold with groups of three, and 10 of 10 with single ends |
| Its refusals with groups, and its five cases for tunnels with groups and with single ends | All hold. In an earlier run with groups, at a load of 300 to 470, c104 gave up at operation 138, which was executed. Both sides had the same frames |
| Its commands beside bulk, with single ends | The four rows at 20 Mbit/s hold. Seven others cannot tell, and one on a narrowing line **breaks**: a p99 of 3.6 s, against 1.0 s alone. None was repeated on a quiet host |
| Six of the witness's drills with a stream in each direction, among them failovers in a siege, growth and replaced members | No breach in any stream. `old-disks-with-streams` was stopped after seven minutes, since its backfills outgrew the disk's share |
| The trial with a declared stream, half of them reversed | 100 seeds with single ends and 24 with groups pass |
| The longest wait in two further streams when a leader is killed, 12 times | A median of 0.7 and 0.9 s, and 2.3 s at most. `main`'s was not recorded |
| An idle member with three streams | 0.14 cores. One with `main` alone was not measured |

One mistake was caught by a test of withdrawn keys. The endpoint's three seconds for its neighbours' word began before its log was read, so a slow
start would have used them up. They begin once the streams have opened, as before.
