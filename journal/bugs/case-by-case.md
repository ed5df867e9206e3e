# The lesser open bugs, case by case

[The known issues](../../docs/known-issues.md) sum these up, and [the list of bugs](README.md#open) gives their causes and tests. The figures for paths and slowdowns
come from simulation, unless they say otherwise. Most were taken before [the router's trust](../runs-and-shadows.md) was rebuilt.

## Paths on which promise 4 is broken

| Situation | What happens |
|---|---|
| Access lines of 0.25 Mbit/s with short queues, and no attacker | The stream gets 28 to 42% (real processes, on [earlier builds](../bad-links.md)). |
| A mesh with several paths loses over 5% of its packets, or bulk waits, on narrow or jittery links. | The router is not patient there. It got 25 to 35% of lines of 0.5 Mbit/s, of 1 Mbit/s that lose 5%, and of links with 30 ms of jitter and 1% loss. |
| The attacker has the keys of the only honest path's relays, their links share access lines, and corrupt neighbours pass on acknowledgements sooner than that path. | It gets 5 to 8%, until you re-key those relays. |
| The attacker has those keys, and the lines carry 4 Mbit/s or less over QUIC. | It gets 32 to 48% at 4 Mbit/s, and 13 to 19% at 1 Mbit/s. |
| Corrupt neighbours flood an honest relay's access line. | It gets 7 to 24%. |
| The attacker has those keys, and over 56 corrupt neighbours surround one relay of the path. | The path gets only its turn among them. |
| The honest path has a round trip of over 5 s, or is far faster than the stream. | An attacker can put off its use by 5 to 80 minutes. |
| The only honest path has a round trip of 12 s, and corrupt relays lend a quick acknowledgement. | Delivery pauses for up to 35 s. It passes 30 s in 21 of 48 runs, against 5 of 48 with the earlier router. |
| Links have 200 ms of jitter, or reorder datagrams by 50 ms, and the router is not patient, as in the second row. | The stream can stay under a third for minutes. |
| The path has a round trip of 3.6 s, or 200 relays, or a line of 0.25 Mbit/s that `line_kbit_s` does not state. | Delivery can pause for 33 to 37 s. With a round trip of 30 s and a choice of paths, it pauses for nearly a minute. |
| A mesh has over 1,024 relays, and the fast router cannot use its only honest path. | Delivery can pause for 144 s more, while the fallback modes widen. |
| The same, with hundreds of relays on a core. Or many of those relays run 0.5.0 or earlier. | A fallback mode overloads the cores, and carries nothing. |
| 2,000 relays share ten cores, and an outage outlasts the router's turn. | The scheduled mode's search fills the cores, and can deliver next to nothing for 9 s or more afterwards. |
| A link carries 20 kbit/s. | Delivery can pause for over a minute. |
| A link has a round trip of over 5 s. | It takes minutes to start. |

## Slowdowns

- A start among relays that betray all load waits 0.5 to 1.7 s. A gang that serves everything for a while, and then fails or delays most load, makes messages wait up to 0.85 s for about 3 s.
  One that also frames honest relays had about 1 s on an early build of the router. With every key stolen the stream waits about 1 s.
- A lone honest path can take 1 to 2 s longer to find than in 0.5.0.
- Beside a bulk stream at 75 Mbit/s, `main`'s full rate had a p99 of 371 ms, against 132 alone (one run of real processes on a busy host).
- After 8 s of idleness, a further stream's first receipt under attack can take half a second. Three idle ones took a core across 600 relays before they rested, which was not measured again.
- Beside a stream with a backlog, a TCP flow gets 25 to 37% of a line, and less on starved cores.
- On a host that stalls, a bulk stream fell behind for good after failovers, at about 1 Mbit/s (real processes, with the earlier router).
- Under attack, one select and execute in a hundred takes 340 to 590 ms through a tunnel, against a median of 130. That was on real processes and a busy host.
- When an end returns from a pause of 20 s, new messages can wait over a second where relays share cores. On real processes it was 2 to 4 s, before relays left beacons to their spare time.
- A flooder is not shed while its link is in use, or at under 200 frames a second. A neighbour on a link in use can claim 20 handshakes a second.
- One corrupt neighbour can add 20 s to each start of a single endpoint or a whole group.
- With groups under failovers, the median latency is 2 to 6 ms longer than in 0.5.0, for no known cause (real processes).
- On starved cores, a group once held 19 elections without serving in 200 s. Four other runs with real processes stalled or never began. No cause is known.
- On 100 one-core machines with 200 relays each, the stream is at its limit: 33,600 to 41,500 messages a second, with a median wait of 0.6 to 4.7 s.
  It falls far behind once the machines that carry it are lost. On 500 such machines it held the rate with a p99 of 574 ms. With 400 relays on each, it saved 15,000 a second at best among flooders.
- Where 64 relays with 32 links each start together on one small core, their handshakes can keep the stream from starting for over 40 s.
- For a minute after relays were short of cores, a new path can take 2.5 s to find instead of 0.5 (real processes).
- Where 100 relays share one core, reliable flooding carries next to nothing. After a stall of 10 s or a slow start, the stream can then trickle for over a minute.
- When two long paths narrow to 0.2 Mbit/s, the router keeps overfilling them, and gets under half of both in about a quarter of the runs.
- Where 400 relays share three cores, a roll call makes messages wait 1 to 2 s (real processes).
- With 600 relays on two cores, the search for a single honest path stops the stream for 5 s, and on some seeds for over 30 s.
- While all relays are short of CPU, the search backs off too little in 8 of 32 runs, against 2 of 50 with the earlier router. The stream kept up in all.
- Among 6,000 attacked relays on 30 machines of one core, the stream is about 0.35 s behind after 3 s, against 0.1 s with the earlier router.
- If a link loses most of its capacity during a backfill in scheduled mode, live messages can wait 14 s, or the backfill gets too little. Outside that mode they wait over 5 s in 3 runs of 40. With real processes and
  `fast_router = false`, they waited 11 to 26 s.
- Among 400 corrupt relays that shift the blame, a few runs in a hundred have a p99 of over 40 ms beyond the round trip.
- Among corrupt relays that shift the blame to honest ones, the stream can need over a second to resume after the receiver has paused
  for 30 s or more.
- An end tests for a full line by pinging only its first 32 neighbours, so a gang that holds those could fake one (by reading).
- A gang with stolen keys can slow a backfill.
- Messages can stay unsaved for nine minutes on a path of ten slow links on which a corrupt relay passes only the router's floods.

## Recovery

- In a group no stream is served while `main` has no leader, as when it is damaged at two members of three, or waits for a member.
- If `main`'s volume hangs at a start, the endpoint's other streams do not start either.
- Both ends stop if one restarts while the other's machine is being replaced, since that looks like a restore. Overrule either end.
- Both ends stop if a backup is so old that the other end has nothing left to check it against. Use an empty folder.
- `scree salvage` refuses messages whose producer has sent more that is pruned by now. Read those with `--json`.
- Exclusive readers are refused as after a lost site if a receiver is moved while the sender is away, or all its members at once.
- A member refuses to start on a backup that was copied over its folder, if it would have to read over 2.8 GB. Restore into an empty folder.
- Beside millions of producers' names, a crowd of clients can take a sender past 2 GB.
- Millions of producers' names may cost a group an election. Rarely, a group refuses plain clients without need, until `--allow-plain-clients`.
- A group that is drained between a restart and its first contact with the receiver forgets that, if it then loses all its data folders. `scree drain` has not succeeded by then.
- A full receiver on an old folder holds its readers if the sender has restarted too. Give it room, or read with `allow_behind` and confirm.
- An endpoint refuses to start on a backup that was copied over a long log, if its `.milestone` files are damaged too. Restore into an empty folder.
- A stray second sender pauses the stream for two handshakes. If those take over 2 s, it also disconnects readers.
- If a sender group loses power under load, all its data folders are restored and the receiver has restarted, both ends can stop. Put the newest folders back, or overrule either end.
- If the receiver's anchor fails while a sender group runs on old folders, the stream can stay stopped with the true folders back. Overrule either end.
- A single sender whose first session meets a restored receiver group can demand bookmarks needlessly. The libraries send them anyway.
- A machine that takes over by an overrule, with the old key but at another address, cannot catch up. Give it a new key.

## Monitoring and tests

- The relays' states stand still during a fallback mode, and begin afresh with a new topology or a new leader of the sender.
- A provider that has all the neighbours of an end cannot be told from that end's own line, and is not named.
- A single relay whose line loses datagrams stays "up" while its links repair them. It shows only in its provider's share of late checks.
- A gang that serves empty packets looks up, unless the stream's own losses make it suspected.
- If most relays lose every check, a dark provider is shown as unknown, and not as down.
- A dead branch's files can be called unproven, if the far end prunes past them during their backfill, or the disk fills.
- After unproven files are moved out of a follower's folder, the far end calls them unproven until its next session.
- A relay that drops 1 packet in 2,000 can need ten drops or more to be suspected, if its neighbours are corrupt or its links are full or falter. One that feigns an outage for each drop is only avoided.
- A thief of its key can get an honest relay suspected. That excludes nobody.
- Some tests need about a core each, and can fail when many more run at once than there are cores.
