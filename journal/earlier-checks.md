# Earlier checks

These runs were made with the first router, which [corridors](corridors.md) have replaced, and before there were anchors. [The promises](promises-by-number.md) have the latest results.

## The full check

At 9db4595, by somebody who wrote none of the code, on 30 cores of a shared virtual machine. Seeds are new unless said otherwise.
No run lost, repeated, reordered or altered a message, or excluded an honest relay. [One overloaded run](#promise-4) missed promise 4's half.

| run | result |
|---|---|
| `scree-witness drill` | all 29 passed, with 4.24 million messages |
| `scree-witness refill`, seed 93001 | to the receiver and to the sender: 182 and 179 MB/s on `calm`, 140 and 112 on `corvane` |
| `bench/audit --seed 93001 corvane hunter crash dense calm needle ceiling`, and `crash` on 93002 and 93003 | no violation, one at a time and at full length |
| `scree-trial --seeds 20000 --from 950000` | none failed |
| `testing/trial/planted/check.sh` | all 7 bugs were caught |
| `scree-sim chaos --whole --seeds 2000 --first-seed 940000` | none failed: 129,171 faults, 1,976 exclusions verified. The slowest finished in 12.7 s |
| `scree-sim droppers --seed 9401` | each of 8 kinds was avoided after 1 or 2 losses, and cost 0.8 to 1.6 packets a minute. cf70999 gives 0.9 to 1.3 on that seed |
| fuzzing, five and a half minutes each | nothing in `stream` (25 M inputs), `frame` (24 M), `relay` (0.65 M) or `port` (34,000) |

The model check was not run again. It held at 60212db.

The audit's longest gap in `crash` was 0.07 to 0.17 s, but it leaves out the first second after each restart. Counted from the restart,
a receiver on an old disk gave its next message after 1.07, 0.94 and 0.98 s at the full rate. An empty one took 0.58 s at 1,000 a second.

Four promises have no drill, and were checked by scripts that were not kept, on plain processes with three relays:

| promise | what was done | result |
|---|---|---|
| An old or empty receiver disk holds readers for the whole backlog | 90,000 messages waited. Once a reader got its first, the sender and all relays were killed | The receiver had all 92,000 in six runs of six. On a kept disk it had 3,400 to 5,000 |
| Mixed versions wait, and lose nothing | Under `scree-witness watch`, node by node from cf70999; then the endpoints back, and forward again | Nothing was saved while they differed, and the record of 225,001 messages was clean. An old receiver reports only `no_path` |
| A new root key takes over the stream | Under `watch` before and after, with each endpoint killed and the receiver's disk wiped | Both records were clean, and the old messages read the same |
| The Rust client resends and resumes | `scree send` and `scree read` through 49 kills | The output equalled the input, in 300,000 messages |

The other rows with "none" [in the table](promises-by-number.md) rest on their tests alone.

### Promise 4

These runs are older than [the guarantee](earlier-benchmarks.md#the-guarantee), and of weaker attacks. The promise then asked for half of the path's capacity.
With 7 cores for each mesh, `needle` and `lone` gave **51%** at worst, under `flood`, and mostly over 90%. With two cores they gave 51 to 57%, and `lone-mixed` **44%**.

### What earlier checks found

- Seed 205116 of the trial: an accepted count went back on a kept disk. [The sender was fixed](second-sync.md#the-senders-last-commit).
- On a crowded machine a lone path was used to as little as 26%, and `lone` on seed 81002 once took 15.4 s to deliver. The search was fixed
  [once](elimination.md#on-a-busy-machine-the-honest-path-collected-failures) and [again](busy-search.md).

## The drills

When there were 20 drills, eight rounds of the 19 shorter ones judged 19.8 million messages and found no breach. Six of those 152 drills ended early
through mistakes of their own ([journal/witness.md](witness.md)); the two concerned then passed 18 times each.

At 1693a36 all 20 passed on 14 cores of their own. At b322e65, beside other work with a load of over 100 on 18 cores, `old-disks` and
both `twins` drills gave up on a refill of 2 GB after 90 s, with no breach. On free cores the same binaries passed them in 14 to 17 s.
Two cores shared with ten busy loops repeated that. The cause was mostly want of CPU, and partly a bug, the last one [that the witness found](what-the-rigs-found.md#the-witness).

### On separate machines

Plain binaries at 1ab7a7b on seven virtual machines: each endpoint on its own, eight relays on four, and the witness on the
last. A power loss there drops unsynced writes below the file system. The machines' speeds vary, so times are rough.

| run | faults | messages | breaches |
|---|---|---|---|
| 130 s at 40,000 a second | power loss of the sender 5 times and of the receiver 4 times (once together), and of all relays; a full, a one-way and a partial partition; each endpoint paused | 5,200,704 | none |
| 200 s at 25,000 a second | each endpoint's machine destroyed and replaced; power loss in the middle of the sender's refill; the receiver wiped with 3.5 GB kept (whole again in 18.5 s) | 5,000,771 | none |
| control, with `fsync` made a no-op | power loss of both endpoints | 149,982 | 7 kinds, `SavedWentBack` and `Forked` among them |

### Refill

500 MB onto an empty disk through 600 relays, beside 1,000 live messages a second. Timed from the power cut until the
endpoint reports two copies. One run of each at 64de7c1, on 32 cores with a load average of 50 from other work.

| mesh | to the receiver | to the sender | target | serving again after |
|---|---|---|---|---|
| `calm` | 131 MB/s | 168 MB/s | 100 | 0.4 and 0.5 s |
| `corvane` | 85 MB/s | 39 MB/s | 20 | 0.4 and 0.5 s |

## The audit

The independent audit of [the benchmarks](earlier-benchmarks.md) found no violation at 06341af on `crash` for seeds 8811 to 8820 in a row, nor
on `calm` plain, with every link flapping, or with each endpoint killed three times. The witness's 20 drills passed on the same
commit, with 3.08 million messages.

These runs shared their cores with one another, and showed that **a starved machine costs far more than its share**: `crash` saved
7,600 to 32,200 of 32,200 a second with gaps of up to 4.7 s, `calm` 34,900 of 40,000, and `calm` with kills stood still for 12 s.
Delays of the scheduler probably pass for faults and narrow links; that was not traced.

## Thirty minutes with retention on

    scree-lab run --workload DIR --keep-bytes 1500000000 --json soak.json    # DIR holds 1,800 s of `corvane`

**With 14 cores to itself**, on 29929a3 with its `doubt` file at a fixed size: all 72,000,000 messages were saved and output once, in
order, with no refusal. Over the run p50 was 47 ms, p99 116 ms and the longest gap 0.43 s. The waits below are the median and the
worst of the figures for each 10 s. The first row's worst is the start, when other work had not yet left those cores.

| minutes | sender, MiB | receiver, MiB | largest relay, MiB | all nodes, MiB | descriptors | folder, MiB | exclusions | p50, ms | p99, ms | worst p99, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| 0-5 | 194 | 87 | 19.0 | 7,537 | 22,956 | 3,225 | 321 | 48 | 97 | 1,707 |
| 5-10 | 195 | 87 | 17.4 | 7,590 | 21,186 | 3,220 | 654 | 47 | 87 | 137 |
| 10-15 | 195 | 87 | 18.3 | 7,678 | 21,231 | 3,225 | 956 | 47 | 82 | 231 |
| 15-20 | 195 | 87 | 20.3 | 7,734 | 21,240 | 3,221 | 1,290 | 46 | 83 | 198 |
| 20-25 | 196 | 87 | 20.3 | 7,925 | 21,128 | 3,223 | 1,612 | 47 | 104 | 341 |
| 25-30 | 196 | 87 | 19.9 | 7,866 | 21,210 | 3,226 | 1,866 | 48 | 108 | 263 |

All is level, but for the sum of the nodes' memory, which rose 4%, and the list of exclusions. The p99 is higher than in a run of one
minute on a whole machine; the disk was shared, and by the end 551 relays had served a term.

[An earlier run on shared cores](soak.md) kept every promise too, but its waits followed the load of the machine.

## Targets that the first router missed

- **600 relays on three small shared machines had a p99 of 1.4 to 2.3 s** in five runs of six, and 24 s once when a machine was contended. The cause
  was not found. Across four sites with loss, only 37,000 messages a second were saved ([scale](first-router-at-scale.md#many-machines)).
- 59,400 relays on 297 machines held the full rate with a p99 of 104 ms, or 298 ms with 2 to 5 ms added to each link. 200,000 relays crowded onto the same
  machines saved 34,800 a second. **1,000 machines were not run** ([scale](first-router-at-scale.md#many-machines)).
- Each of these [targets](earlier-benchmarks.md#the-targets) was missed on one seed of three: the main attack took 10.1 cores against 10; at 400,000 messages a second
  p99 was 182 ms against 100; and a receiver on an old disk took 1.07 s to deliver again, against 1 s.
- Behind a backlog an honest relay took up to 23 MiB, against 16 ([scale](first-router-at-scale.md#by-size)).
- As an attack begins, waits peak at 110 to 180 ms. They stay at several round trips where links are narrower than the stream or the mesh is very long, and when corrupt relays
  all drop the same packets ([benchmarks](earlier-benchmarks.md#unlike-meshes)).
- If every link drops abruptly to 0.2 Mbit/s, nothing is saved for 5 to 28 s ([journal](narrowing.md#result)).
- Two drawn lone paths were used to only 49% ([benchmarks](earlier-benchmarks.md#the-guarantee)).

On the meshes that it was tuned on, it was [quicker than its successor](corridors.md): by 1 to 8 ms under the main attack, and it saved 410,000 messages a second against 290,000.
From a fresh clone on two cores, the demo of that time took 6 minutes with its build, and the tests 15.
