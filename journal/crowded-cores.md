# Crowded cores

**In short.** On [small machines](thousand-machines.md) a relay pays for each wake-up, so lateness brought more search and more frames, and those more lateness.
Now blocks are further apart while packets wait for cores, and late answers brake the search by a clock that no gang can stretch. An end plans with 128 neighbours.
**Losing the busiest 42 of 100 machines still leaves only 13,000 to 29,000 messages a second, against a target of 30,000.** A stall is still often taken for a full line, but mending that gained nothing.

Every figure is one run, without link-time optimisation, on a host that was busy with other work. No run broke a promise. Simulated runs are of the drawn job without flooders, with `--machines fleet`, for 16 s.
Their p99 is noisy: two builds that differ little at the full rate gave 149 and 273 ms on one seed. The *crowd* is 600 real relays on three cores, a third of whose time is stolen, at 3,000 messages a second for 20 s.
Absent relays make its mesh count as vast. A rate above the offered one is a backlog draining.

## Fewer frames, and a brake

| the crowd, seeds 80201 / 80202 / 80203 | saved a second | p99, s |
|---|---|---|
| before | 1,971 and 1,766 / 3,353 / 2,872 | 8.8 and 11.7 / 3.3 / 8.5 |
| larger blocks alone | 3,401 / 2,982 / – | 3.0 / 2.4 / – |
| a brake to 10 trials a second, alone | – / 3,197 / – | – / 3.2 / – |
| both | 2,974 / 3,351 / – | 2.8 / 4.1 / – |
| **both, with a brake to 150 a second** | 3,051 / – / 3,190 | 4.1 / – / 3.6 |

**Larger blocks give all of the gain that these runs can show.** Simulated on thirty machines at 10,000 a second, they take the p99 from 216 and 147 ms to 86 and 91. At the full rate shards are large already, and little changes.
They apply only above 1,024 nodes, so `field` runs exactly as before. A rule for any mesh, by the waits beyond 4 ms, gave 107 ms in place of 86 and left `field` at 73.

**The brake is insurance.** In an earlier crowd, with a first version of it, a run without it fell to 184 a second where one with it held 4,468. That version cut the search after any late answer and let it recover
over a minute, so a gang could hold it at ten trials a second. In a vast mesh nothing tells the gang's delays from starved relays, since only a flood could. So the clock bounds the harm: the brake holds for 1.5 s
in any 3, and the search keeps a third of its paths.

A brake to 10 trials a second slowed the way back after losing machines: 17,100 and 13,100 a second, against 20,000 and 28,800 with none. So it now only withholds the surge from 150 to 3,000.

## Stalls pass for a full line

With stolen time the sender's line counts as full for a fifth of all blocks, and two blocks in five leave without parity. I expected that to be the tail. It is not.

| seeds 80201 / 80202 | p99, ms | link crossings |
|---|---|---|
| before | 149 / 196 | 13.1 / 13.7 |
| the gauges allow for the length of stalls | – / 184 | – / 13.9 |
| the pings' gauge allows for twice that | 197 / 236 | 13.4 / 13.9 |
| a hundred times, so that the line is all but never full | 244 / 207 | 15.1 / 16.6 |
| parity is thinned less under strain | – / 211 | – / 13.6 |

More parity finds no second lane in half of all blocks, and loads the same cores. Relays can also fake stalls, and the pings' gauge is the one that no gang can fake. So all of that was left out.

## Losing the busiest machines

The 42 machines that sent most in the last half second freeze at 8 s, and the hunter goes on. However many neighbours an end has, only eight are spared by the attack.

| saved a second from then on, seeds 80201 to 80204 | |
|---|---|
| 32 neighbours at each end | 11,463 / 9,376 / 11,621 / 7,204 |
| **128** | 22,248 / 28,256 / 28,663 / 13,232 |
| 256, of which 128 take turns | 16,361 / 24,743 |
| 128, and a backlog dealt over three lanes | 26,593 / 25,112 |
| 128, and twice the probes, which strain does not thin | 22,176 / 19,778 |
| 128, and at most 2 MB under way on a link | 21,763 / 20,527 |
| 128, and probes that stay small | 33,804 / 12,008 |
| 128, and five times the trials at rest | 9,339 / 14,238 |

The backlog goes down one or two paths without parity, with 6 MB under way. A quarter of it is late or lost, and the hunter takes such a path each second. Spare paths have to be known before they are needed.

Floods still go to 48 neighbours, drawn anew for each. So relays need no change, and old ones carry such a mesh.

## The injector among 200,000 relays

One real host, both endpoints and 996 mocked hosts, which answer at once, ran the drawn job on four cores. Events left within 0.2 s of their time, usually 0.1.
Hosts now send only the counts that the attack and the checks go by. That took the injector from 1.2 cores to 0.9, and by arithmetic its traffic from 8 MB a second to under 1.
Half of what is left splits the events among the hosts. The lag of 0.5 to 1.2 s in the crowd is the relay hosts' own, whose lab process waits for its core like any other.

`bench/machines.py --greet` is for networks that close idle paths between machines. Its effect was not measured.
