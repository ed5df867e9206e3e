# The last check of 0.6.0

**Summary.** A model that wrote none of the product checked commit d976b022 against [the list of promises](promises-0.6.0.md). **No run here lost, repeated, reordered or altered a message.**
**One promise broke here: under the main attack the waits do not stay flat.** Within a quarter of an hour the p99 rose from about 230 ms to over a second, as most relays came to be excluded.
Many promises were not tested here. The storms, `nemesis`, the streams' check and the known bugs have [a record of their own](last-check-0.6.0-storms.md), which found no loss either.
In that, a false `set_aside` warning lasted, commands waited too long beside bulk, and three limits that the manual states showed.

The programs were built without link-time optimisation. All nodes were real processes on one machine of 32 cores, ten of which ran those storms meanwhile, on the same disk.
The load average was mostly 140 to 340, so no wait here is a benchmark. Nothing that failed was replayed.

## Results

| Check | Seeds | Result |
|---|---|---|
| The independent `full-size`: 600 relays at the full rate, on 22 cores | 64100 | 4 of 4. `corvane` had a p99 of 81 ms, and `crash` a longest gap of 5.6 s. A minute after a pause of the receiver the rate was full, with a p99 of 408 ms, or 546 under `scapegoat` |
| `bench/soak field`, for 30 minutes on 18 cores | 64101 | All 72,000,000 messages were right, as were 20,154 receipts and the evidence of 3,400 exclusions. **[The waits grew.](#the-soak)** |
| The independent `upgrade --may-wait`, from c8e918b0 | 64102 | 6 of 6. The rolling cases waited 39 s with single ends and 26 s with groups, because the script leaves the versions mixed for over 30 s |
| The same with `--old cdcd9d7f` | 64103 | 6 of 6, with waits of 40 and 27 s |
| `bench/upgrade OLD NEW` from c8e918b0, at 5,000 messages a second: plain; `--members 3`; `--width 1 --depth 5` | 64104 to 64106 | 3 of 3. A relay's step cost at most 0.11 s, or 0.32 s in the chain. The ends' step cost 1.4, 12.3 and 4.3 s, with the script's own pauses |
| The same with `--old-relays` of cdcd9d7f and `--leave-relays 0.5`: `--width 1 --depth 6`; `--members 3` | 64107, 64108 | 2 of 2. This last run and 64106 lost 0.5% of all datagrams |
| `scree-witness drill` | At random | 50 of 50, each played once, two or three at a time |
| Upgrades in which an end or a member also gets an empty or old folder, some with unsaved messages | 64120 to 64131, 64140 to 64151 | 23 of 24 came up whole by themselves. [One stopped.](#each-failure) |
| Backups under load: of 0.5.0's folders, as a node is killed, and of two streams while both are pruned | 64111 to 64114 | 52 of 52 were whole, and 24 were restored. None of 50 that were sent SIGKILL verified with a stream missing, and all 14 on a disk too small failed. `--verify` failed at every harm tried but junk behind a sealed file's end |
| Four streams at rest, and then a kill, an empty disk, a freeze or one path left | 64109, 64110 | No finding at rest. Each next message was saved within 2 s, and heartbeats were at most 256 ms old |

The last three rows were throw-away scripts on top of `bench/upgrade`, which are not kept. From the third row on, the runs had four cores and their data in memory, except the five sieges and `rotation`, which had 18 cores and the disk.
`upgrade` was not played without `--may-wait`, since the endpoints' protocol has changed and the changelog announces the pause.

## The soak

    bench/soak field figures.json --seed 64101

It saved 39,973 messages a second, and the longest gap was 1.8 s. Over the whole run the median was 216 ms, the p99 2,927 ms and the longest wait 5.7 s. There were 7,469 refusals.
Sizes are each row's largest, in MiB. Waits are in ms, and are the median and the worst of the figures for each 10 s. *Excluded* counts the terms that ran at the row's end, or in the last row a minute earlier.

| Minutes | Sender | Receiver | Largest relay | All nodes | Disk | Exclusions so far | Excluded | p50 | p99 | Worst p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| 0-1 | 145 | 77 | 22 | 10,212 | 3,230 | 193 | 124 | 74 | 232 | 673 |
| 1-5 | 200 | 116 | 27 | 11,921 | 3,345 | 1,321 | 361 | 92 | 247 | 1,181 |
| 5-10 | 310 | 175 | 28 | 13,077 | 3,466 | 2,152 | 421 | 189 | 858 | 3,174 |
| 10-15 | 297 | 189 | 31 | 13,611 | 3,478 | 2,695 | 480 | 259 | 1,300 | 3,324 |
| 15-20 | 305 | 196 | 31 | 13,969 | 3,467 | 3,021 | 497 | 191 | 1,483 | 2,271 |
| 20-25 | 350 | 243 | 31 | 14,229 | 3,489 | 3,306 | 505 | 524 | 1,672 | 3,469 |
| 25-30 | 444 | 254 | 31 | 14,403 | 3,644 | 3,400 | 533 | 349 | 1,862 | 5,607 |

- **The disk stayed level.** Memory stayed far within the sizing, but was not flat: the ends' followed the backlogs, and the sum of all nodes rose by 41%, ever more slowly.
- **The likely cause of the waits is exclusion.** Corruption moves, so 584 relays were convicted in time, nobody re-keyed them, and each further term is twice as long. From the 13th minute about 500 were excluded at once.
  `field --still`, where nobody changes sides, had 75 exclusions in seven minutes (seed 64115). Its p99 stayed between 87 and 149 ms, and its one sample showed six lanes.
  But that takes away the moving corruption too, and the machine was less busy, so the cause is not proved.
- **The router mostly used one lane.** 34 of 36 samples of the status from the 13th minute on showed a single lane without copies, a round trip of about 60 ms where the best honest path has 36, and at most 19 relays on parole.
  Why it spread no further was not traced, and may be a second cause.
- **The busy machine adds to it.** The sender's mesh thread ran about 0.6 of the time and waited for a core about 0.2, and a sync's p99 was up to 98 ms. But the other work did not grow during the run.
- **`evidence_uncopied` showed for 1,515 s of the 1,800,** and once for 379 s on end. The manual says that evidence crosses in seconds. Under this attack `scree status` would seldom exit with 0.

**It is not all new.** c8e918b0 then played ten minutes of the same workload and seed on the same cores, in its own lab. Its waits rise too, but less: a p99 of 346 ms against 858 in the last row. That is one run of each, one after the other.

| Minutes | Exclusions so far | p50 | p99 | Worst p99 |
|---|---|---|---|---|
| 0-1 | 188 | 81 | 127 | 802 |
| 1-5 | 1,187 | 93 | 269 | 486 |
| 5-10 | 2,005 | 123 | 346 | 1,331 |

[The earlier soak](earlier-checks.md#thirty-minutes-with-retention-on) was flat, but it played `corvane` and had 1,866 exclusions. The published figures for `field` are of its first 20 s.

## Each failure

| What failed | Kind | Evidence |
|---|---|---|
| The soak's waits | **A broken promise** | Above |
| Upgrade 64148: both ends stopped | A documented stop, which the script did not expect | All three data folders of a receiver group of 0.4.0, which has no anchors, were erased, and the senders restarted too. That is [a lost site beside a restart](../docs/recovery.md#a-site-lost). After the overrule that the status named, all 2,301 messages were read in order, 2,000 of them unsaved before |

## Each promise

*Held* means that the runs named showed no breach, and says nothing of other cases. *Not tested* means not in this record: see also the storms' record, and the repository's own tests, which were no part of this check.
Names in code are drills, unless the table above has them.

| Promises | Verdict | By |
|---|---|---|
| S1 to S8, D1, D2 | Held | `full-size`, the soak, and the judge of every drill |
| S11, C6 | Held, as far as the judge sees | Times lie between submission and output, which is not to 1 ms. Positions told were true |
| S12, C2 to C4, C7, C10, C11, N1 | Held | `named-readers`, `unsaved-outlasts-pruning`, the two `after-pruning` drills, both `namesakes`, `forgotten-names`, `reader-ahead`, `upgrade` |
| S9, S13 | Not tested | |
| S10 | Held for key, headers, deadline and null | `upgrade` compares them across versions |
| D3 to D10, D12, D13 | Held | `crash`, `old-disks`, `bit-rot`, `bad-sectors`, `missing-files`, `full-disks`, the `rot-in`, `two-` and `twins` drills, the upgrades with lost folders |
| D15 | Held for SIGTERM | Every stop in `bench/upgrade` |
| D11, D14 | Not tested | |
| G1, G3 to G6, G9 | Held for groups of three | `failovers`, `member-replaced`, `growth`, each also with streams; `upgrade` |
| G2 | Replacement held; its time was not judged | `failovers` |
| G7 | Held | The status said `group_waits` in `upgrade` |
| G8, G10 to G12 | Not tested | |
| M1, M9, M10 | Held | `full-size`, the soak, the sieges |
| M3 | Held | The rate, in `full-size` and for 30 minutes |
| M5 | Held | At most 34 MiB for an honest relay and 454 for an end in the soak; `stalled-clients`, `million-names` |
| M6 | Measured | 10% of the soak's traffic was not payload |
| M8, M11, M12 | Held in part | Relays were convicted, each term had an end, and delivery went on with 500 excluded, but slowly |
| M18 | Not tested | The machine was busy. The figures do not describe a long attack |
| M2, M4, M7, M13 to M17 | Not tested | |
| C1, C12, C14, C21, C22 | Held | The drills, both kinds of upgrade, the streams at rest |
| C5, C8, C9, C13, C15 to C20, C23 to C26 | Not tested | |
| L1 to L4, N7 | Held | `gateways`, `gateways-in-groups`, `upgrade` |
| L5 to L7 | Not tested | |
| K2, K3, K5 | Held for librdkafka, across upgrades and restores | `upgrade` |
| K1, K4, K6 to K12, N8, N9 | Not tested | |
| A3, A7 | Held | `intruders` |
| A1, A2, A4 to A6, A8 | Not tested | |
| E1, E4, E10 | Held | The `rotation` drills, `removal`, `stolen-keys`, `upgrade` |
| E2, E3, E5 to E9, E11 to E14 | Not tested | |
| B1 to B3, B5, B10 | Held | `old-disks`, `site-lost`, `evacuation`, the restored backups |
| B11, B12, B14, O9 | Held for formats 4 and 5, and their clients | Both kinds of upgrade. Formats 1 to 3 were not tested |
| B15, O10 | Held in part | Format 5 opened whole, and 0.5.0 refused format 6. Going back and the new parity of old files were not tested |
| B4, B6 to B9, B13, B16 to B24 | Not tested | |
| W1, W2, W4, O1 | Held in part; **W2 broke in a storm** | The drills await particular findings, and disks were erased as soon as the status was 0 |
| W3, W5 to W11 | Not tested | |
| R1 to R10 | Not tested | |
| X1, X7 | Held for up to four streams, and for `status` and `backup` | The seven drills with streams, the streams at rest, the backups |
| X2 to X6, T1 to T5 | Not tested | |
| F1 to F3 | Held | The backups |
| F4, F5 | **F4 broke in a storm.** F5 held for resent messages, if this play set any aside | `site-lost` |
| F6 | Held for slight rot | `bit-rot`, which also accepts a repair from the other end |
| F9 | Held for `keep_bytes`, roughly | The soak's whole folder stayed under 3,650 MiB, for two limits of 1,431 MiB and the sender's anchor |
| F10 | Not tested | See `evidence_uncopied` above |
| F7, F8, N2 to N6 | Not tested | |
| O5 | Held for the findings; the traffic was not tested | The streams at rest |
| O11 | **Broke** for the p99, and memory was bounded but not flat. The disk held | The soak |
| O2 to O4, O6 to O8 | Not tested | |

## Before the last changes

These ran d9206f27 without link-time optimisation, on four cores of a busy machine, so their waits say little. No message was lost, repeated, reordered or altered.

| Check | Result |
|---|---|
| The independent `upgrade --may-wait`, from c8e918b0 (seed 64000) and from cdcd9d7f (64008) | 6 of 6 each |
| `bench/upgrade` from c8e918b0: single ends and groups, a chain of five relays, half of the relays left old, 0.5% loss (64001 to 64004) | 4 of 4 |
| The same with relays of cdcd9d7f among new ones (64005), and with a whole mesh of it (64006, 64007) | 3 of 3 |
| `scree backup` under load, of single ends and of members: 8 of running ends of 0.5.0, and 20 just as a node was killed | Each had all that had been read when it began. 12 were restored, six of them to all three members of a group, and the stream stayed whole |
| `--verify` after a flipped bit, a cut, an addition or a removal in sampled files of six backups | All failed, except four junk bytes behind the end of a sealed file, which harm no message |
| Four streams at rest for 15 s, and then a kill, an empty disk, a freeze or all but one path stopped, with single ends and groups | No finding at rest. The next message of each stream was saved within 2 s. One `send` began before its sender listened, and failed as documented |
| Heartbeats of a resting stream, for 40 s | 252 to 256 ms old, as in 0.5.0. At a load average of over 100 some were up to 846 ms old |
| `bench/soak field --seconds 70` (64009), at a load average of 200 | All 2,800,000 messages were right. It fell 47 s behind |
| 69 upgrades from 0.5.0 or 0.4.0 in which an end or a member also got an empty or old folder: before it, amid the old program's backfill, or after a killed first start. Some had up to 2,000 unsaved messages | 68 came up whole by themselves. In the other a receiver group of 0.4.0, which has no anchors, was restored whole and the sender restarted too. Both stopped as documented, and after an overrule all 9,000 messages were there |
| Backups of two streams while both were pruned, with single ends and groups | 24 of 24 were whole, and 12 were restored. None of 50 that were sent SIGKILL verified with a stream missing, and all 14 on a disk too small failed. 0.5.0 refused the new folders |
| The 50 drills, two at a time, at a load average of 80 to 400 | 48 held. `lossy-siege` fell behind, and its backfill did not end in 90 s; the receiver's log reached the last position that was called saved. `site-lost` [was out of date](changed-tests/site-lost-drill.md) |
