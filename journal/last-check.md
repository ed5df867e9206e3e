# The last check

By somebody who wrote none of the code, with seeds from 82000. [Earlier checks](checking-the-promises.md) explain the rigs' terms.
**No record showed a lost, repeated, reordered or altered message.** It found one new bug, which can stop a group, and two storms trickled on starved cores.

**The check is not whole.** It had half an hour on 32 shared cores, at a load average of up to 1,276. The code changed twice meanwhile:
3e707268 is 765dee1b with identifiers renamed and one rule of the router taken back, and 31b28308 also stops at a damaged revision in the anchor.
The builds had no LTO, and the storms' data was in memory.

## Results

| Check | Commit | Result |
|---|---|---|
| 600 relays at the full rate | 765dee1b | 4 of 4. The p99 was 231 to 300 ms, except under `crash`, whose longest gap was 5.6 s |
| Storms with three members | 765dee1b | Of 100 seeds planned, 31 held, **2 failed** and **1 never began to serve**. Five more had only void plays |
| The same, from seed 82300 | 3e707268 | 14 held, and one had only a void play |
| Storms with five members, from 82100 | 765dee1b | Of 20 planned, 7 held, **1 failed** and **1 could not be set up**. Two more had only void plays |
| Storms with lone ends, from 82200 | 765dee1b | 10 of 10 |
| The drills | 765dee1b and 3e707268 | 42 of 42 on each |
| Kafka's clients | The same two | 15 of 15 on each |
| The scripts of known bugs, without the outdated ones | The same two | 54 of 54 on each |
| The early bugs | 765dee1b | All pass |
| The scripts of promises | 765dee1b | **31 of 32** |
| The same | 31b28308 | 32 of 32 |
| Promise 4 in the simulator | 765dee1b | 28 of 28 |
| The trial with groups, from 82,000,000 | 765dee1b; 3e707268 | 2,500 of 2,500; 17,500 of 17,500. 20,000 were planned |
| The trial with lone ends | 765dee1b and 31b28308 | 2,000 of 2,000 on each |
| A group alone | 765dee1b | 3,000 of 3,000 |
| `chaos --whole` | 765dee1b | 200 of 200, both with and without aimed attacks |
| `bench/fleet-siege` | 3e707268; 31b28308 | Two attacks held, and **the script broke in the third;** that and the last two held |
| The models, with their long cases | Before 765dee1b | 19 of 19 and 7 of 7. An author ran them. Up to 765dee1b the models are unchanged, and in the code that they use one function has become public |

The storms say less than their number suggests. Too many ran at once, so faults came up to six minutes late, and some struck an idle stream. In all, 21 plays were void.

**Not played:** the other seeds, fuzzing, the planted bugs, `healed-path`, the long log and storms of machines. Storms that were under way when time ran out have no verdict.

## Each failure

Every second play is listed here.

| What failed | Kind | Evidence |
|---|---|---|
| The script `maintenance`, which restarts members in turn: a handover was refused | Crowded machine | The members reported each other's disks as stalled, which takes a write of over 250 ms. The script ended at once, so no recovery was seen. Restarted, its folders gave 77,056 messages in order, where the last status had 76,007 accepted |
| The same, in one of three more plays of 3e707268, in memory | **A stoppage, by a new bug** | `scree status`, given all members' addresses, still exits with 0 for up to 0.3 s after one has exited. A direct try showed that 6 times of 6. The script did as [the guide](../docs/operations.md#groups) says, and by the logs stopped the next member before the last was back. The group then waited for the stopped one, for the 30 s that were watched. Once all were restarted, all 16,723 accepted messages were read in order |
| Storms 82029 and 82030, with 74 and 61 relays, had not drained 200 s after their faults were undone | **A trickle,** on starved cores | Their records had no other violation. By the audit's count, each mesh got under half a core. The first drained some 40 s late, and the second had output 7,012 of 10,350 when it was ended. Their statuses show `trickle` and `no_path`, but never `fallback`. That resembles [an earlier trickle](checking-the-promises.md#the-check-of-67ab14d), and was not traced. Both held at a second play, on 31b28308 and freer cores |
| Storm 82039, with 58 relays: one end did not serve within 200 s of the start | A stoppage, on starved cores | No message had been sent. Leaders were elected 19 times, and members refused relays for calling too often. Whether those refusals prolong it was not traced. It held at a second play likewise |
| Storm 82103: no progress for 86 s | Crowded machine | All 5,488 messages were saved before that gap, while the rig was still working through its late faults. It held at a second play, on 3e707268 and at a higher priority |
| Storm 82102: the rig's first backup timed out | Crowded machine | No message had been output. It held at a second play likewise |
| `bench/fleet-siege`, under `drip` | The script | Its own process ran out of its 20,000 open files, probably because it was starved. The second play had a higher priority |

## What holds each promise to a record

The rows follow [the README](../README.md#what-it-promises) and [the manual](../docs/promises.md). *The audit* judges the record of each storm and each run with 600 relays, and *the witness* that of each drill.
Names in code are drills. The *scripts* harm real processes and compare what is read with what was sent, but mostly without load. The trial and `chaos` are simulations.
The repository's own tests were not part of this check, so "none" does not mean untested.

| Promise | Checked against a record, under faults and load | Not checked in that way |
|---|---|---|
| 1 and 2. Delivery: once, in order, unaltered, at fixed positions | The audit and the witness, in every play; the trial; `chaos` | |
| Requests: whole, truly refused, within the window | Both judges; `cut-off` | That only a crash splits a request over 1 MiB |
| 3. Accepted outlasts a power cut and the data folder | Power cuts: the audit. The folder: `old-disks`, the trial and the scripts | The audit excuses accepted messages once the sender's disk is replaced |
| 3. Saved: a true receipt, and one current disk suffices | Both judges; `shown-not-saved`, `old-disks` | Real power cuts, since the lab emulates them |
| Crashes | The storms; `crashes`; the sieges | Wrong clocks: only simulated, and one script |
| Old disks | The storms; `old-disks`, `second-loss-in-refill` | |
| Bad disks | `bit-rot`, `bad-sectors`, `missing-files`, `full-disks`, the two `rot-in` drills; the trial | In groups: only the trial and two scripts |
| Conflicts | The three `twins` drills, `two-old-disks`, `two-empty-disks`, `site-lost` | Overrules: mostly scripts |
| Groups | The storms of groups, which also call followers and deposed leaders; `failovers`, `member-replaced`, `growth`; the trial | Growth to five, `group excuse` and maintenance: only scripts |
| 4. Progress | The storms allow a gap of 60 s, and the runs with 600 relays 30 s. Each must drain | **The third of a path's capacity is judged only in simulation,** and [is known to fail on some paths](../docs/known-issues.md) |
| Capacity | The runs with 600 relays. Memory: the storms, `stalled-clients` | Groups at the full rate. Control traffic, and memory at the full rate, are measured and not judged |
| 5. Blame | Both judges and `chaos` check each exclusion, its end and its evidence | **None** for finding a dropper of 1 in 2,000. Parole only as far as progress needs it |
| Secrecy | **None** | No client's record can show it, and no check looked at a relay's traffic |
| Producers | `namesakes`, `namesakes-in-python`, `forgotten-names`, `million-names`. The witness checks the positions told | |
| Readers | The witness checks gaps, ends, times and heartbeats; `reader-ahead` | **None** for deadlines |
| Leases | `gateways`, `gateways-in-groups` | |
| Kafka: retries and offsets | Stock clients, through kills, power cuts, lost disks and timeouts | **None** with groups at the ends, with TLS, or with Java |
| Kafka: consumer groups | **None under load** | One case commits between a kill and a power cut. None restores a backup, which is where the last wrong answer was |
| Retention | `named-readers`, `unsaved-outlasts-pruning`, the two `after-pruning` drills | In groups: one script. None for `drop_unconfirmed` on real processes |
| Membership | `rotation`, `rotation-in-siege`, `removal`, `stolen-keys`, `evacuation` | Publishing amid kills is a script, and the siege of the fleet has an idle stream. None for a new root key, `undo` or expiry |
| Access | `intruders` | That endpoints without TLS keep to loopback |
| Upgrades | **None** | Two scripts open older folders. No check upgrades node by node under load, or goes back |
| Networks | The storms draw QUIC, TCP or the default | IPv6, a small MTU, a policer and proxies: only scripts. **None** for NAT, or for sharing a line with TCP |
| Operation: the status names the true cause | The storms fail on seven kinds of false alarm. Drills and scripts await particular findings | The other findings, metrics, the page, packages and playbooks. Nobody followed the new manual's commands here |
| [The defences](../docs/security.md#what-is-defended) | The storms' gangs and the sieges; `chaos` | The limits on clients' connections: only scripts |
| [The latencies, and a failover in half a second](../README.md#how-fast-it-is) | **None** | They are [measurements](../docs/benchmarks.md), for which no judge has a limit |

## Afterwards, with fewer at once

One of the authors played the same scripts on new seeds, with the programs of 31b28308, at a load average of about 160. All held at the first play: 36 storms of three members (83000 to 83035) and 12 of five (83100 to 83111).
Each fuzz target ran for 30 s, and found nothing.
