# Checking the promises

What each independent check of [the promises](../docs/promises.md) found, from 96a3072 on, with the newest first. [That of 765dee1b](last-check.md) has its own entry.

## The check of 7778dee0

By a model that wrote none of the product, with seeds from 41000. **No record showed a lost, repeated, reordered or altered message.** Six scripts showed known bugs.
**13 of 40 storms and 1 of 66 seeds of `nemesis` failed,** each by a stop or for want of progress. Seven of the storms were later traced to the rig, and hold on three cores each.

**The check is not whole.** It had 35 minutes on 29 cores, and a build without LTO. Four storms at once overloaded their five cores, the load average reached 400, and they took 30 minutes.
That left under four for the runs with 600 relays and the simulator. Give a storm with groups over two cores, and play the 600 relays first.

The commands are those of the independent checks, which are not in this repository, apart from `scree-witness` and `bench/fairness`.

| check | result |
|---|---|
| `record/storm --seeds 41000-41039`, with every kind of client | **27 of 40,** with 677,201 messages and 4,365 faults |
| `record/storm --seeds 41040 --plant --set drop_unconfirmed=false` | It held, and all 29 faults that were planted in its record were caught |
| `nemesis --seeds 41000-41029` | 30 of 30, with 895,393 messages and 2,096 faults. The longest gap was 8.3 s |
| `nemesis --seeds 41100-41129 --members 3` | **29 of 30,** with 1,144,648 messages and 1,391 faults. Seeds 41100 and 41106 were void at first, and the rig gave them a longer peace |
| `nemesis --seeds 41200-41205 --members 5` | 6 of 6, with 44,699 messages and 242 faults |
| `scree-witness drill`, with the data in memory | 43 of 43 |
| `upgrade --may-wait --seed 41000`, from cdcd9d7f | 6 of 6. While the versions differed, messages waited up to 40 s at single ends, and 27 s at groups |
| `bugs/run` | **190 of 196.** `healed-path` was cut short, and is not counted |
| `kafka/run`; `edges/run`, the early bugs | 15 of 15; all |
| twelve short new checks of commands, settings, probes, rights and limits | **11 of 12.** Standbys took over in 1.5 s, and failovers without load took up to 0.32 s |
| `bench/fairness` | The stream got 43 to 68% of what it and CUBIC carried together |
| `full-size 41000` | **Cut short.** `corvane` held, with 40,012 messages a second and a p99 of 97 ms. `crash` held, with a gap of 2.4 s. The two cases with a pause have no verdict |
| `progress --seed 41000` | **Cut short.** 21 cases held, and 7 have no verdict |

Not played: the workloads `failover` and `field`, Java, the playbooks and packages, the trial, the planted bugs and fuzzing. Later commits were not checked.

### Each failure

| what failed | why |
|---|---|
| storms 41017 and 41026; `nemesis` 41106 | Both ends stopped for an overrule. All the sender group's data folders were old or empty, and most of the receiver's members restarted before it had caught up. [The changelog](../CHANGELOG.md#procedures-that-have-changed) names that stop, and the rigs do not know it. The receiver still had all that had been read. The stop says that *both* folders have missed a part, which misleads |
| storm 41007 | The rig is outdated. After a growth it kept setting a refused Kafka group to 14528, where the group had released all before 14614. A group in `readers` can no longer be rewound |
| storm 41001 | No fault had come yet. On the overloaded cores a leader was elected every few seconds, and a Kafka group's commit did not succeed within 60 s |
| storms 41005 and 41006 | Likewise, with `stuck` in the logs. In the first, kafka-python was still getting acknowledgements when its 60 s ended. In the second, the ends were not yet whole |
| storms 41010, 41011, 41014, 41015, 41024, 41027 and 41034 | **The rig's fault.** Within 60 s of the last fault, some clients had made no progress, or an end was not whole. The storm put each client in a scheduling group of its own, so all nodes together got one client's share of the CPU. 0.4.0 stalls the same way. An independent review inferred that by reproducing the symptoms, since the records were gone. All seven seeds hold on three cores each, and the rig is mended |
| `replaced-majority-accepts-what-is-never-saved`, `kafkajs-retry-reorders-records`, `producer-goes-on-after-a-failed-record`, `kafka-python-stays-at-evacuated-sender` | [Open bugs](bugs/README.md#open) |
| `much-jitter-leaves-under-a-third`, `narrow-lines-with-short-queues-leave-under-a-third` | Open bugs, with 17 to 26% and 24 to 33%. The script of 20 kbit/s passed, but one of its three runs got 6% |
| SIGHUP with a good charter beside a broken key | The charter was taken, where cdcd9d7f promised all or nothing. [A fix](bugs/withdrawal-waits-for-tls-files.md) changed that on purpose, and the manual now says so |

### The rehearsal on a45c3773

It had four cores, and seeds from 40000. The simulator held in 28 of 28 cases, the upgrades in 6 of 6, and Kafka's clients in 15 of 15.

- 26 of 27 storms held. Seed 40000 met the rig's race that is described below, and held once that was mended.
- 29 of 31 seeds of `nemesis` held. Seeds 40013 and 40023 met the stop of the first row above.
- 40 of 43 drills passed. `reader-ahead` ran out of its 90 s in a backfill, on crowded cores. The two of namesakes were wrong.
- `long-log-slows-stream` printed good figures, and then ran out of the runner's 900 s. `python-clients-abort-behind-nginx` showed its bug, which it did not in the check.

### The checks that were ported

| check | difference |
|---|---|
| the storm's gateways | They give their last token and `done_through`, bear `Displaced`, and run `scree reset-reader` if confirmations may be lost. That refusal is excused at any time after a lost receiver site |
| the storm's checker | A displaced holder may begin before the position that it asks for, but not beyond the confirmation. Every grant must wait out the other's lease. Nothing whose confirmation succeeded may come again, unless the receiver's site was lost in between |
| the storm's faults | **Kinder.** One thread could call an end whole while another was still taking its disks, so the rig emptied both ends' folders at once. It no longer can |
| `upgrade` | It runs `scree reset-reader` if that is demanded where groups are restored |
| `plain-reader-skips-after-a-rollback` | It bears the warning `plain_client_refused` at its restart |
| the drills of namesakes | They [bear the warning that they cause](changed-tests/namesakes-drills.md) |

A second model read these, accepted the kinder one, and found the others as strict. It saw that one lost site ended the checks for repeats for the rest of a storm.
That was narrowed, as the second row says, before the check. Nobody else read that last change.

### Each promise

The ids are those of the independent list of what the requirements and the documents of cdcd9d7f promise. *Held* means that something above tried the promise, or a part of it, and saw no breach.
A promise with a [known open bug](../docs/known-issues.md) *broke*, whether or not this check met that bug.

| area | held | broke | not tested |
|---|---|---|---|
| the stream | S4 S5 S6 S7 S9 S10 S11 S12 | S1 S2 S3 S8 S13 | |
| crashes and disks | D1 D5 D6 D7 D8 D11 D12 D13 D15 | D2 D3 D4 D9 D10 | D14 |
| groups | G1 G4 G5 G6 G7 G8 G9 G10 G12 | G2 G3 | G11 |
| the mesh and blame | M3 M9 M16 M17 | M1 M2 M4 M5 M6 M7 M10 | M8 M11 M12 M13 M14 M15 M18 |
| clients | C3 C5 C6 C7 C8 C9 C10 C11 C12 C13 C14 C15 C17 C18 C20 C21 C22 C23 C26 | C1 C2 C4 C16 C19 C24 C25 | |
| leases | L4 L5 | L1 L2 L3 L7 | L6 |
| Kafka | K2 K6 K7 K8 K10 K11 K12 | K1 K3 K4 K5 K9 | |
| access | A1 A2 A3 A4 A5 A7 A8 | A6 | |
| membership and keys | E1 E2 E5 E6 E7 E8 E10 E11 E14 | E3 E4 E9 E13 | E12 |
| backup, upgrade and deployment | B3 B4 B5 B8 B9 B13 B14 B15 B20 B21 B22 B24 | B1 B2 B6 B7 B10 B11 B12 B23 | B16 B17 B18 B19 |
| status and monitoring | W3 W4 W5 W6 W8 W9 W10 W11 | W1 W2 | W7 |
| limits and refusals | R1 R2 R3 R5 R7 R8 R9 R10 | | R4 R6 |

| what broke | how |
|---|---|
| S1, D2, G3 | A replaced sender or majority accepts what is never saved. **Seen** |
| S2, D10, B11 | Gaps in a log from 5d7c667 or before let foreign files pass, or have intact ones called lost |
| S3, C4 | Pruned repeats without a bookmark are called saved |
| S8, G2 | The stops and stalls above, and elections without service on starved cores. **Seen** |
| S13 | A clock that leaps past the certificates' expiry refuses new clients |
| D3, E3, E4, E9, E13 | An endpoint that is restored whole trusts retired keys. Changes that 0.4.0 signed can revive a relay, or bar later charters |
| D4, B2, W1 | The status is good beside rot that the scan has yet to reach |
| D9, B1, B7 | A full receiver on an old folder holds its readers, some backups are refused, and a stop can outlast the true folders' return |
| M1, M2, M4, M6 | Narrow or jittery lines (**seen**), stolen keys, flooding, and many relays on a core |
| M5 | A crowd of clients beside millions of names can take a sender past 2 GB |
| M7, M10 | Droppers are suspected late, and evidence goes with a single sender's machine |
| C1, C16, C19 | grpcio can abort behind nginx, or after a fork |
| C2 | A resume can fail after pruning and a restart |
| C24, C25 | SIGKILL can cut a line in a file, and lines can expire in a pipe |
| L1, L2, L3, B6 | A restored receiver can keep a displaced holder, or forget a second rollback. A read's lease can end before its program, and a hung gateway keeps its own |
| K1, K3, K4, K9, B10 | kafkajs reorders. kafka-python goes on behind a failed record, and stays at an evacuated sender. **Seen** |
| K5 | A new consumer group can get another's start, or jump after a rebalance |
| W2 | A false `not_reachable`, and honest relays that are suspected |
| A6, L7, B12, B23 | 0.5.0 promises less or otherwise: only some signatures of an authority work, a displaced holder's confirmation fails, [programs may need changes](../CHANGELOG.md#changes-that-may-affect-your-programs), and a reload can take a part (**seen**) |

## The check of 5ae2a42

By somebody who had written none of the code. **It found no loss and no wrong answer.** All but the first row shared the machine with compilers, at a load average of 140 to 320.
The storms' data was in memory. The trial with groups and the planted bugs had [the stricter checker](changed-tests/stricter-checkers.md).

| check | result |
|---|---|
| 600 relays at the full rate, seed 80000 | 4 of 4. A minute after the receiver's pause the p99 was 155 ms, and 114 ms under `scapegoat`, which had a gap of 2 s |
| the drills | **37 of 42.** The other five passed at a second play, on quiet cores, in 11 to 36 s |
| the four sieges and `shown-not-saved` again, with no excuse for lost accepted messages | 5 of 5 |
| storms with three members, seeds 80000 to 80029 | 30 of 30, with 641,787 messages and 1,508 faults. Seed 80006 was void, and held with a longer peace. The longest gap was 18.1 s |
| storms with five members, 80100 to 80109, and with lone ends, 80200 to 80209 | 20 of 20, with 429,641 messages and 1,106 faults |
| promise 4 in the simulator, seed 80000; `healed-path` | 28 of 28; 82 of 200 Mbit/s |
| the scripts of the known bugs; the early bugs; Kafka's clients | 54 of 54, with five outdated ones left out; all; 15 of 15 |
| the scripts of promises | **30 of 32.** Mended copies of the other two pass |
| the trial, from seed 800,000: lone ends; groups; a group alone | 3,000 of 3,000 each, and 2,000 more with groups from 830,000 |
| `chaos --whole`, from seed 800,000 | 200 of 200, both with and without aimed attacks |
| planted bugs: lone ends; groups; a group alone | **15 of 16;** 16 of 16; 27 of 27 |
| the models | The short cases hold, and so do three of the seven long ones. The others were ended without a verdict |
| 30 s of each fuzz target | None of the 27 found anything. For the slow ones that is little more than their corpus |
| [the fleet's calls, with 400 relays' keys](attacking-the-fleet.md) | **Two stoppages,** since mended |
| each thread for clients, hung alone | **Nothing watched those for Kafka's clients,** so the status showed nothing. Since mended |

| what failed | why |
|---|---|
| `old-disks`, `bit-rot`, `reader-ahead`, `twins-on-own-paths` | Crowded cores. Each ran out of its 90 s in a refill of 2 to 3.5 GB, of which over two thirds had come. Their records were clean. The load goes on meanwhile, so one slow refill makes the next larger |
| `cut-off` | Crowded cores, on which the window stayed full. The judge called 22,000 unread messages lost, and the receiver's folder had each at the position that its producer was told. The drill was also outdated, since after half a minute a true warning of `few_paths` kept it from ever passing. Mended, it passed ten times, in too little time for that warning. It still needs a machine that carries over 10,000 messages a second |
| accepted messages that neither the log nor the ring has | The script expected `unsaved_lost`, and the sender named the same positions as `rolled_back`. That is [a cost of credit](saved-on-credit.md#credit). Its log then said that both data folders had gone back, which was untrue |
| publishing amid kills | The script's office writes into the nodes' folders. A member was killed before it had stored a change, and started on the new charter, whose keys no relay used yet. The script awaited health before it published again |
| the planted bug `credit-is-forgotten` | No seed of 200 catches it. One story does |

To try the narrower excuse, the sender was made to demand bookmarks without a cold election. That failed 4 of 600 seeds.

Not played: the long log, and storms of machines. Later commits were not checked.

## The check of c98b925

A part of the check, by somebody who wrote none of the code. **It found no loss and no wrong answer.** Each case was played once. Real processes had five crowded cores, and the storms' data was in memory.

| check | result |
|---|---|
| storms with lone ends, seeds 70800 to 70809, and with three members, 70600 to 70609 | 20 of 20, with 174,026 messages and 1,185 faults. None was void, and no gap was above 8.5 s |
| promise 4 in the simulator, seed 70610 | 28 of 28 |
| the scripts of the known bugs; the early bugs on plain processes | 54 of 54; all |
| the drills | 22 of 42 passed, and none failed. Four more had no verdict when the check ended, among them `lossy-siege` after 170 s. The other 16 were not played |

Not played: 600 relays at the full rate, storms with five members or of machines, the scripts of promises, `healed-path`, the long log, and anything with Kafka's clients. Later commits were not checked.

## The check of 67ab14d

This was the first whole check of the code across paths, the links that start on QUIC, and groups. It found no loss. Its failures were all slow refills or trickles on crowded cores.

Seeds were from 70000. All but the runs with 600 relays shared the machine with compilers, at a load average of 100 to 380.

| what showed | figures |
|---|---|
| 600 relays under `scapegoat`, after a pause of the receiver for 20 s | From 60 to 80 s later the p99 was 14.4 s, with a gap of 4.6 s. It passed, because the rule asks only for the rate, and it was catching up at 64,890 a second. Without `scapegoat` the p99 was 211 ms |
| `shown-not-saved` | One copy for over 90 s, on two honest relays and 80 Mbit/s, while the live stream mostly kept up. The record was clean |
| `lossy-siege` | A refill of some 800 MB had not ended after 90 s. The record was clean |
| storm 70004, three members | With all 54 relays healed, messages of 64 KiB and a window of 2 MiB, the fast router saved 1 to 4 a second for 80 s. A refill of 29 MB took 90 s. The guarantee then carried three times as much |
| storm 70010, three members | With all 73 relays healed and a window of 100 messages, 50 MB were not refilled in 52 s. The seed was void twice, and held with 212 s of peace |
| members that restart in turn, at 2,000 messages of 100 bytes a second | After a handover and 4 s of silence the sender reported `trickle` for 55 s, until the script gave up. The guarantee did not take over, and the stream was not read back |
| a member that restarts | It logs `group_waits` as an error for about a second, and advises to replace or excuse members that are well |

**The trickle can be had without load.** Stop each process of a mesh with two relays for 0 to 500 ms, let it run for 4 ms, and so on. The stream then saved about 300 of 2,000 messages a second, in one play.
How much of that is the short share of CPU was not measured. The first guess was that late relays suffice, and was wrong: with only those stopped, for up to 1.6 s at a time, the stream kept up.

**`healed-path` never hung.** It had run out of time in several checks. It simulates 300 s of 600 relays, which takes 6.5 minutes of one core, and took 18 on crowded ones.

**Two scripts pass without reaching their bug.** `unread-anchor-passes-a-backup` deletes the receiver's anchor, which now stops the stream by itself. `go-back-after-move` calls `reinstate` with no flag, which is refused, and
passes all the same. `site-lost` covers the second.

## Earlier checks

| check | commit | result |
|---|---|---|
| storms of groups, seeds from 65100; the three drills of groups | up to 4147f9b | 21 seeds held with three members and 2 with five, and none failed. On overloaded cores 15 of 41 plays were void. The drills passed |
| 600 relays at the full rate; storms; the drills; the scripts; promise 4 in the simulator. Seeds from 65000 | c790ce3 | **1 of 4**, 24 of 24, **8 of the 15 played**, 39 of 44 and 28 of 28, on a busy machine. No loss or wrong answer. [The journal](groups-in-the-rigs.md#the-check-of-c790ce3) has each failure |
| 600 relays at the full rate; storms; the drills; promise 4 in the simulator. Seeds from 64000 | 93d6ace | 4 of 4, 24 of 24, 36 of 36 and 28 of 28, each at its first play. An author ran these |
| storms, seeds 62000 to 62059; the trial, from seed 62,000,000; planted bugs | 0b40885 | 60 of 60, 20,000 of 20,000 and 14 of 14. [The journal](checking-format-4.md) has the scripts, and the plays that failed |
| 600 relays at the full rate, seed 12000 | d33223a | 4 of 4 cases hold, at the first play. An author ran this, and the next three |
| the trial, from seed 20,000,000; `chaos --whole`, from seed 200,000 | d33223a | 20,000 of 20,000 and 2,000 of 2,000 |
| 330 s of each fuzz target, on crowded cores | d33223a | 18 of 19 found nothing. `spread` found [a fault of its own bench](bugs/t1-unanswered-dial.md), and nothing in 330 s after that was mended |
| the model's long cases | 0645954 | 3 of 3. The model has not changed since |
| storms, seeds 12000 to 12059 | d33223a | 60 of 60 plays, with 2,026,333 messages and 4,459 faults, no violation, and no gap above 15.9 s. The cores were overloaded, and the data in memory |
| storms of machines, seeds 12500 to 12529 | d33223a | 55 of 57 plays held, with 582,980 messages and 3,801 faults in all. By a slip 27 seeds were played twice, side by side, and each seed held at least once. In one play of seed 12525 the receiver found its config empty, probably while the rig rewrote it. In one of seed 12506 the sender lost its anchor, and was restored from a live backup that had the last file's tag without that file. It stopped as damaged, which by the files is [what is left of S4](bugs/s4-backup-with-a-gap.md). That was not repeated. Neither lost a saved message or gave a wrong answer as far as it ran |
| the same with passing read errors, seeds 12600 to 12611 | d33223a | 12 of 12 plays held, where a stop or a loss that ends with the errors is excused |
| the drills; the scripts of the known bugs; promise 4 in the simulator, seed 12000 | d33223a | 36 of 36, 44 of 44 and 28 of 28, each at its first play |
| the scripts of promises, and of the bugs that testers have found since | d33223a | one play each. All pass but eight, which show what is left of W1 (two), W2, W7, W8, W11, S3 and S4. One more of W2 passes by its own rule, with both ends stopped. Not played: those of N34, N36, G4 and G7 that need a changed relay, the one that deletes the exclusions and fails in its setup, and those of narrow lines on QUIC and of the hold to TCP. What is left of S1 and N17 did not show |
| storms, seeds 10000 to 10059 | 0645954 | 62 plays with 1,561,705 messages and 4,895 faults, no violation, and no gap above 12.1 s. The cores were overloaded, and the data in memory. In two plays a refill had not ended when the other disk was due to go. Their seeds then held with a longer peace |
| storms of machines, from seed 10500 | 0645954 | 33 of 34 plays held, with 369,654 messages and 2,240 faults in all. So did two plays of N40's seed. Seed 10529 stopped, with a restored sender beside a receiver that had lost its anchor, which is [a known cost](bugs/w1-standby-on-a-backup.md) if the sender had unsaved messages. Three more plays of it held |
| the same with passing errors of reads, opens and listings at both ends, seeds 10600 to 10619 | 0645954 | 19 of 20 plays held, where a stop or a loss that ends with the errors is excused. One showed N45 |
| the drills | 0645954 | 27 of 36 passed on overloaded cores. The other nine ran out of time, and passed at a second play on free cores. In a full play on those, 35 passed. The other is N44, which failed in 1 of 18 further plays that were recorded |
| the scripts of the known bugs; promise 4 in the simulator, seed 10000 | 0645954 | 44 of 44 and 28 of 28, each at its first play |
| the scripts of promises, and of the bugs that testers have found since | 0645954 | all pass but those of what is left of W1, W7, W8, W11, S1, S3, S4 and N17. One each of P50 and P122 failed on overloaded cores, and passed on free ones. One played a pipeline that the guide no longer has, and one left its reader too little time. Mended copies pass. One that deletes the exclusions failed in its setup, as before. Those that need a changed relay, as for N34, N36, G4 and G7, were not played. New scripts showed N45 to N52. Two new finds against promise 4, of old beacons in a rotation and of narrow lines on QUIC, were not played again, and the rows lack them |
| storms, seeds 9800 to 9817 | e7ea431 | no violation. On overloaded cores 8 of 22 plays were void, which left four seeds without a verdict. An author replayed those on a quiet machine, and they held |
| the drills; promise 4 in the simulator, seed 9900; the trial, from seed 18,000,000 | e7ea431 | 36 of 36, 28 of 28 and 20,000 of 20,000, each at its first play. An author ran these |
| 600 relays at the full rate, seed 9700 | 3235d06 | 4 of 4 cases hold, at the first play, beside some other load. An author ran it. |
| 600 relays at the full rate, seed 9000 | 6990b8f | 4 of 4 cases hold, at the first play, on a quiet machine |
| the drills | 6990b8f | 35 of 36 pass, in one play, on a busy machine but ahead of its other work. The other is N44 |
| storms, seeds 9000 to 9059 | 6990b8f | 69 plays with 2,290,509 messages and 5,282 faults, no violation, and no gap above 10.6 s. The cores were overloaded, and the data in memory. In 9 plays a refill had not ended when the other disk was due to go. Their seven seeds then held with a longer peace. The two that needed the longest held with the shortest on freer cores |
| storms of machines, seeds 9500 to 9541 | 6990b8f | now also with read errors, too few file descriptors, changed settings and rotations. Of 43 plays, 42 held, with over 370,000 messages and 2,400 faults. One failed by the rig's own fault, and its seed then held. Six plays of N40's seed held too |
| the scripts of the known bugs | 6990b8f | 44 of 44 pass, five at their second play: four had a broken copy of grpcio, and that of G4 ran out of time on crowded cores |
| promise 4 in the simulator, seed 9000 | 6990b8f | 28 of 28 cases hold |
| the scripts of promises, and of N11 to N33 and N37 to N39 | 6990b8f | all pass but those of what is left of W1, N31, N37 and N39, and one of P122. Two of the example consumer, and those of N34 and N36, were not played. New scripts found N41 to N43 |
| 600 relays at the full rate, seed 8500; promise 4's simulated cases, seed 8500; the drills | 6bd110b | 4 of 4, 28 of 28 and 36 of 36, each at its first play, on a quiet machine. An author ran these. N35 did not show |
| storms, from seed 8400 | 3642f34 | seeds 8400 to 8435: 41 plays with 1,096,774 messages and 3,535 faults, no violation, and no gap above 18.1 s. The cores were overloaded, and the data in memory. In 5 plays a refill had not ended when the other disk was due to go. Their three seeds then held with a longer peace, two only with the longest |
| storms of machines, from seed 9400 | 3642f34 | more often with a standby. Of 40 plays, with 357,344 messages and 2,300 faults, 39 held. One found N40. None lost a message or gave a wrong answer |
| the scripts of the known bugs | 3642f34 | 43 of 44 pass. That of G4 ran out of time on an unoptimized simulator |
| the scripts of N19 to N34, N36 and N37, and of their sequels | 3642f34 | 39 of 41 plays pass. The others show what is left of N31 and N37. Those of N34 and N36 say little on overloaded cores. N35, the simulated cases of promise 4 and the drills were not played again |
| storms, seeds 8000 to 8059 | 9c99fd2 | 64 plays with 1,752,144 messages and 5,025 faults, no violation, and no gap above 9 s. In 4 plays, on overloaded cores, a refill had not ended when the other disk was due to go. They count only up to there, and their seeds then held with a longer peace |
| storms of machines | 9c99fd2 | a new rig, with full, failing and slow disks, and without rotations and upgrades. Of 131 plays, 126 held, with 1,299,898 messages and 7,598 faults. One found N23 and one N31. Three failed by the rig's own fault: a race in its producer, and twice a backup of a fenced machine that it had not reinstated |
| the scripts of the known bugs | 9c99fd2 | 43 of 44 pass. The other is that of G4, which needs the simulator and was not played. It showed G4 at c69c06f |
| the scripts of promises, written anew | 9c99fd2 | all pass but those of P50 |
| the cases of N11 to N18, written anew | 9c99fd2 | each passes. What is left of W1, N11 and N17 still shows |
| the scripts of N19 to N34, N36 and N37 | 9c99fd2 | each shows its bug. Those of N33, N34, N36 and N37 were played only by whoever found them |
| promise 4 in the simulator, seed 6200 | 34a9cb0 | 18 of 28 cases hold |
| 600 relays at the full rate, seed 8000 | 9c99fd2 | 3 of 4 cases hold, on a busy machine and with the data in memory. The fourth is N35. At 34a9cb0 all held, on seed 6200 |
| the drills | 9c99fd2 | 35 of 36 pass, on a busy machine but ahead of its other work. [Every play is listed](#every-play-of-the-drills) |

## Every play of the drills

The plays of 0a0aa60 ran three at a time on four or six cores, which other work shared, and some were played twice as those came free. Those of 34a9cb0 and 152be61 had cores to spare, and those of 9c99fd2 and 6990b8f ran on a busy machine.
`intruders` failed because it read payloads with line breaks, which `scree read` now refuses without `--long`. With that added by a wrapper, it passed at 34a9cb0 too. The two `after-pruning` drills failed as P57 says.
Those of d33223a ran nine at a time on 30 cores. At 0645954 the first play was on overloaded cores, and the later ones on free cores. There and at 6990b8f, `twins-on-shared-links` failed by N44. Every other failure was a wait of 90 s for a refill or a read. For `shown-not-saved` up to 9c99fd2 that is [T2](bugs/t2-drills.md); for the rest overload is the likely cause, and was not proved to be the only one.

| drill | 0a0aa60 | 34a9cb0 | 152be61 | 9c99fd2 | 6990b8f | 0645954 | d33223a |
|---|---|---|---|---|---|---|---|
| `bad-sectors` | 52 s | | 12 s | 13 s | 16 s | 73 s, then 19 s | 10 s |
| `bit-rot` | **failed** in 129 s, then 89 s | | 20 s | 81 s | 23 s | 372 s, then 23 s | 29 s |
| `choked-siege` | **failed** in 178 s | 45 s | 41 s | 63 s | 46 s | **failed** in 133 s, then 54 s, then 55 s | 58 s |
| `crashes` | 24 s | | 15 s | 21 s | 16 s | 48 s, then 16 s | 14 s |
| `cut-off` | 26 s, then 11 s | | 10 s | 10 s | 10 s | 13 s, then 11 s | 10 s |
| `empty-after-pruning` | **failed** in 31 s, then 17 s | | 12 s | 19 s | 13 s | 27 s, then 12 s | 14 s |
| `forgotten-names` | 210 s | | 42 s | 68 s | 57 s | 101 s, then 63 s | 78 s |
| `full-disks` | 81 s, then 15 s | | 12 s | 14 s | 10 s | 58 s, then 10 s | 13 s |
| `intruders` | **failed** in 1 s | **failed** in 0 s | 6 s | 8 s | 5 s | 13 s, then 6 s | 7 s |
| `loss-below-the-sender` | 20 s | | 8 s | 14 s | 8 s | 30 s, then 8 s | 10 s |
| `lossy-siege` | **failed** in 220 s | 34 s | 36 s | 44 s | 29 s | **failed** in 181 s, then 37 s, then 44 s | 50 s |
| `million-names` | 373 s | | 95 s | 129 s | 106 s | 222 s, then 155 s | 123 s |
| `missing-files` | **failed** in 105 s, then 17 s | | 7 s | 6 s | 8 s | 20 s, then 9 s | 10 s |
| `named-readers` | **failed** in 101 s, then 26 s | | 14 s | 24 s | 15 s | **failed** in 178 s, then 15 s, then 18 s | 18 s |
| `namesakes` | **failed** in 154 s | 81 s | 19 s | 66 s | 20 s | 54 s, then 41 s | 30 s |
| `namesakes-in-python` | **failed** in 200 s | 50 s | 20 s | 59 s | 23 s | **failed** in 198 s, then 24 s, then 33 s | 31 s |
| `old-after-pruning` | **failed** in 31 s, then 13 s | | 8 s | 9 s | 9 s | 10 s, then 11 s | 10 s |
| `old-disks` | 99 s | | 15 s | 79 s | 19 s | **failed** in 220 s, then 14 s, then 17 s | 21 s |
| `reader-ahead` | **failed** in 161 s | 28 s | 8 s | 94 s | 9 s | 82 s, then 19 s | 16 s |
| `removal` | 10 s, then 8 s | | 7 s | 8 s | 6 s | 12 s, then 6 s | 7 s |
| `rot-in-both-copies` | 32 s, then 3 s | | 3 s | 3 s | 3 s | 3 s, then 3 s | 3 s |
| `rot-in-the-only-copy` | 12 s, then 5 s | | 3 s | 4 s | 5 s | 7 s, then 4 s | 5 s |
| `rotation` | **failed** in 204 s | 53 s | 16 s | 34 s | 15 s | **failed** in 152 s, then 16 s, then 17 s | 20 s |
| `rotation-in-siege` | **failed** in 247 s | 26 s | 32 s | 43 s | 30 s | 163 s, then 32 s | 42 s |
| `second-loss-in-refill` | 97 s, then 31 s | | 8 s | 13 s | 14 s | 17 s, then 28 s | 37 s |
| `shown-not-saved` | **failed** in 158 s, then **failed** in 166 s | **failed** in 174 s | **failed** in 211 s | **failed** in 220 s | 168 s | **failed** in 245 s, then 161 s, then 179 s | 155 s |
| `siege` | **failed** in 206 s | 54 s | 18 s | 29 s | 23 s | 85 s, then 28 s | 19 s |
| `site-lost` | **failed** in 110 s, then 7 s | | 8 s | 9 s | 6 s | 11 s, then 5 s | 5 s |
| `stalled-clients` | 95 s, then 25 s | | 13 s | 14 s | 13 s | 49 s, then 13 s | 15 s |
| `stolen-keys` | 23 s, then 12 s | | 13 s | 16 s | 10 s | 19 s, then 10 s | 11 s |
| `twins-on-own-paths` | **failed** in 126 s | 47 s | 29 s | 144 s | 18 s | **failed** in 225 s, then 12 s, then 12 s | 35 s |
| `twins-on-shared-links` | 8 s | | 4 s | 18 s | **failed** in 91 s | 20 s, then **failed** in 91 s | 8 s |
| `twins-reinstated` | **failed** in 117 s | 33 s | 22 s | 135 s | 11 s | **failed** in 152 s, then 9 s, then 15 s | 13 s |
| `two-empty-disks` | 6 s, then 1 s | | 1 s | 1 s | 1 s | 1 s, then 2 s | 1 s |
| `two-old-disks` | 5 s, then 1 s | | 1 s | 1 s | 1 s | 2 s, then 2 s | 1 s |
| `unsaved-outlasts-pruning` | 14 s, then 10 s | | 9 s | 8 s | 10 s | 13 s, then 9 s | 12 s |

## Bugs that the check found

The scripts of N1 to N10 pass at c69c06f. What is left of N5 and N8 is [in the journal](bugs/n8-abandoned-history.md).

| | what happened at 96a3072 |
|---|---|
| N1 | A receiver that has stopped, on another stream's folder, takes a `Confirm` and prunes that folder on it. A higher one gets `UNAVAILABLE` for ever, so `scree confirm` waits in silence |
| N2 | A relay that is convicted while the sender's clock is ahead is excluded anew at every restart, and gets no further term, until that date has come |
| N3 | After the receiver's key is retired on a quiet stream, the sender still gives out that key's receipt, which `verify --charter` refuses |
| N4 | The file that an endpoint is writing is removed or cut, or its whole folder is removed. Both ends go on reporting two copies, and all is lost with the other disk |
| N5 | After both disks were rolled back, the receiver is restored from a backup of the dead history. Readers get its messages at saved positions: until the stream stops, or for good if the sender has pruned the seam |
| N6 | A sender that is cut off prunes by settings that the receiver has changed since, and raises the receiver's floor. Damage there is neither mended nor reported |
| N7 | Under `keep_seconds`, a receiver that starts with its clock ahead, or on files dated 1970, prunes messages that are seconds old |
| N8 | As N5, at either end, with a dead history that is the longer. Both ends take it up and report good health, and saved messages are replaced |
| N9 | A `.log` file of another stream is put into the receiver's folder, as from the wrong backup. Its messages are output at saved positions, and the status is healthy |
| N10 | The receiver gets another stream's folder with a higher ballot. The sender is fenced, and stays so after the documented remedy |

The next eight are of c69c06f. [The list of bugs](bugs/README.md) says what has become of them.

| | what happened at c69c06f |
|---|---|
| N11 | As N8, with a sender that is killed within a second of a receipt. It drops those saved messages from its current disk, and takes up the dead history |
| N12 | A running endpoint's anchor is removed, and the status stays healthy. Without its note, a backup and an empty disk reuse saved positions. Without its folder, the far end's next restart stops the stream |
| N13 | Backups of different ages, with no restart between them, pass for a matching pair. Saved positions go to other messages, though both anchors have noted them |
| N14 | An empty folder beside another stream's anchor stops both ends. The words blame the data folders, and the remedy does not work |
| N15 | A displaced receiver ends a read before what was saved, after the sender has restarted on its current folder without its anchor |
| N16 | A receiver that the sender has left, and that is not fenced, says that it is ready and healthy |
| N17 | A displaced sender has stopped beside an emptied receiver, and the newest machine is started. The stopped one outbids and fences it in the midst of the refill. Both ends then report two copies, and saved messages as lost |
| N18 | The receiver that refills an emptied sender is paused twice. The sender stays with a displaced one for good, and reports as lost what the first still has |

The next are of 9c99fd2. N20 is what was left of N17. The rows above say how their cases went at 3642f34.

| | what happened at 9c99fd2 |
|---|---|
| N19 | A standby starts on a backup of the last generation, and the far end has lost its data but not its anchor. Saved positions go to other messages, and both ends say that they are healthy |
| N20 | A displaced sender returns while its successor refills the receiver, and that refill stands still for 5 s, as in a pause or a cut. The successor is fenced with the only copy, and readers are told that saved messages are lost |
| N21 | A signal makes the Python reader skip a message |
| N22 | A signal ends `scree read` in the midst of a line, and the consumer takes the cut command under its true mark |
| N23 | A displaced receiver tells an `allow_behind` reader that the stream ends early, and that both ends have lost the rest |
| N24 | An `allow_behind` read after a mark that the receiver cannot reach ends with OK |
| N25 | After a crash in mid-commit, an `allow_behind` reader with a true mark is told that its position is pruned |
| N26 | One end says that it is healthy, with two copies, while the other is empty and cannot write |
| N27 | After both disks were rolled back, the sender calls saved messages never saved, and asks for them to be resent |
| N28 | An idle endpoint whose anchor's disk has become read-only says that it is healthy |
| N29 | A kill of the receiver can leave a whole segment's file, of which `keep_bytes` counts only the records |
| N30 | After an overrule, a displaced sender's unsaved messages stop both ends as another history |
| N31 | A live backup of the sender has missed a file that was sealed meanwhile, with unsaved messages. Restored in the same outage, it stops both ends, where an empty folder goes on |
| N32 | A standby producer that never pauses is told neither that its messages are saved nor that they differ |
| N33 | The Rust client never tries a name's second address if the first is silent |
| N34 | Hostile neighbours take a relay to 140 MiB |
| N35 | A minute after a pause of the receiver, 600 relays under `scapegoat` saved 5,271 messages a second of 40,000. That is one play on a busy machine, and was not traced |
| N36 | One neighbour fills a relay's thread with short datagrams, for each of which parity is solved anew |
| N37 | On a path with a round trip of over 3 s, a few live messages cut a refill to a tenth |

| | what happened at 3642f34 |
|---|---|
| [N38](bugs/w7-crash-passes-for-a-restore.md) | The sender is killed as it moves its `.last` file, and an accepted message rots. It takes its folder for a backup, and drops all later accepted messages where it should stop. It names them as `unsaved_lost`. The case passes at 617d3c6 |
| [N39](bugs/n17-only-sender-overtaken.md) | Both ends lack a range that they have yet to name as lost, and the only sender is killed as a session begins. It then stops until it is overruled, and says that another has served. At 617d3c6 that takes two such kills in a row |
| N40 | With `fast_router = false`, a standby sender wins the stream beside one that is working, after pauses, restarts and disk faults. The receiver's lane still leads to the older one, and the newer never catches up. Nothing is saved for the 70 or 120 s that were watched, and the status blames the receiver's disk. Stopping the standby ended it. That is seed 9427 of the storms of machines, in 6 of 9 plays. It showed at 17df709 too. It was not traced, and has no test |

| | what happened at 6990b8f |
|---|---|
| N41 | Reads of the only copy fail for 3 s, as in a refill, and no byte changes. Until a restart, readers are told that those messages are lost, and neither end warns of one copy |
| N42 | One end's reads fail for a second. The scrubber condemns the rest of its pass, all of which is refilled beside the intact files. The disk fills, and the stream stands, also after a restart |
| N43 | A folder is emptied under a running endpoint, which refills its log and reports two copies up to 30 s before it has put back its checkpoint and generation. If the other disk goes then and this end restarts, the stream stops, or the start advises to empty the only copy |
| N44 | In `twins-on-shared-links` the twin can call a relay before the sender has. It then hears the receiver in that relay's answers, and takes over. The drill expects it to stay out. No answer was wrong |

N44 still shows at 0645954, now and then. The mended drill waits for the twin to lose its neighbours, and one relay had kept it, because it had [dropped an inquiry](bugs/n44-dropped-inquiry.md). That has since been mended.

| | what happened at 0645954 |
|---|---|
| N45 | While an end's reads fail, the scrubber replaces both copies of a small file by zeros before it writes them anew. After a kill in between, that end does not start, and advises to empty what may be the only copy |
| N46 | A data folder goes back in time under a running endpoint: its disk is mounted late or returns, or a backup is copied over it. Both ends report two copies, but its checkpoint or generation stays old. If the other disk goes then and this end restarts, the stream stops |
| N47 | The receiver's disk goes before a standby sender is refilled, and the first sender is started again. It gives up its batches after its checkpoint, which were saved and are the last copy |
| N48 | A slow backup has a later confirmation than its log, and is restored again after a rollback. Both ends prune what the named reader never had |
| N49 | A slow backup of the receiver has later `ties` than its checkpoint, and is restored after a rollback. Readers get a dead history's messages at saved positions |
| N50 | A displaced sender that holds a namesake's unsaved message tells the producer whose message is saved `ALREADY_EXISTS` |
| N51 | A Python reader that confirms for two names repeats only one. After a kill of a full receiver, nothing is saved |
| N52 | After a rollback and the guide's remedy, the example consumer can fail at every start, on a command that it sets aside at a position where it once set aside another |

The scripts of N45 to N52 pass at d33223a, and so does the drill of N44. What is left of N49 is [in the journal](bugs/w2-history-of-the-ties.md).
