# The promises by number, as checked at 67ab14d

**Summary.** The independent checks split what the requirements and the documents promise into 175 numbered cases. This entry has each with its result up to 67ab14d, and [later checks](checking-the-promises.md) use the same numbers.
The sources are the documents as they were then. [The manual's table](../docs/promises.md#in-detail) gathers the same promises into fewer rows, and withdraws none:

| row of the manual | numbers |
|---|---|
| Delivery | 1-6 |
| Requests | 7, 8, 13-15, 97 |
| Accepted | 9, 118 |
| Saved | 10-12 |
| Crashes | 16-18, 33, 93 |
| Old disks | 19-24, 109, 114, 116, 121 |
| Bad disks | 25-28, 92, 99, 115, 117, 119, 125, 161 |
| Conflicts | 29-32, 103-105, 108, 113, 120, 123, 124, 128, 129 |
| Groups | 130-146 |
| Progress | 34-39, 102 |
| Capacity | 40, 42, 43, 60, 90, 91, 96, 107, 122 |
| Blame | 44-50 |
| Secrecy | 51 |
| Producers | 52-54, 62, 64-67, 167 |
| Readers | 58, 59, 63, 86, 98, 106, 126, 168, 169 |
| Leases | 163-166 |
| Kafka | 174, 175 |
| Retention | 55-57, 94 |
| Membership | 71-77, 100, 147-151, 170, 171 |
| Access | 78, 79, 110, 172 |
| Upgrades | 80, 89 |
| Networks | 41, 152-155 |
| Operation | 61, 68-70, 81-85, 87, 88, 95, 101, 111, 112, 127, 156-160, 162, 173 |

Besides [the five in the README](../README.md), the requirements have three rules. Killing, pausing, cutting off or restarting a node may cost time, but never a right
answer. A node on an old or empty disk catches up before it answers. What was confirmed as saved is never lost.

But for some by hand, each check runs every node as its own process, records what clients send and get back, and holds that record against the promise:

| check | |
|---|---|
| audit | the independent audit, which is [kept apart](../docs/benchmarks.md). The words after it name its checks |
| storms | seeded storms of overlapping faults on meshes of 5 to 80 relays, which that audit judges. They are kept with it |
| storms of machines | seeded storms with standbys, anchors that are lost or restored, mixed and slow backups, pruning behind readers with marks, rotations and upgrades. They are kept with the scripts |
| script | a script for that promise, written by somebody who wrote none of the product. These are kept apart too |
| by hand | a single run, or the case that first showed a bug. Some of those cases are simulated |
| a file's name | the project's own tests, which are no independent check. A row that has only those is *not checked* |
| other names | [drills](../testing/README.md#the-witness) of `scree-witness` |

**Each row has its latest result, and the commits that were checked.** *Held* means that those runs showed no breach, and no more. The last column names the [bugs](bugs/README.md) that are
open at that commit, wholly or in part, and break the promise, most with faults or requests that those runs lack. Those that the checks found, N1 to N52, are [in the journal](checking-the-promises.md#bugs-that-the-check-found), with the earlier checks.

## The latest check

It was of commit 67ab14d, with seeds from 70000, by somebody who wrote none of it. **It found no loss, and no wrong answer to a producer or a reader.** The first row had 26 quiet cores of a
32-core virtual machine, and the others ran on crowded ones. The storms' data was in memory.

| check | result |
|---|---|
| 600 relays at the full rate | 4 of 4 |
| the drills | **37 of 39.** `shown-not-saved` and `lossy-siege` waited 90 s in vain for a refill |
| storms, with 1,258,541 messages and 3,297 faults | 36 of 36 seeds with three members, 20 of 20 with five and 8 of 8 with lone ends. Four plays were void, since a refill had not ended when the other end's disks were due to go. Their seeds held when played again, one only with the longest peace |
| promise 4 in the simulator | 28 of 28 |
| the scripts of the known bugs | 55 of 55, of which two no longer reach their bug. Five that are outdated and one of a long log were not played |
| early bugs on plain processes | all pass but `dead_relays`: the status does not show relays that have died |
| scripts of the promises below | **31 of 32.** In one the stream trickled for 55 s after a handover |

On crowded cores the stream can trickle with no attacker. In two storms, with every relay healed, refills ran at 0.3 to 0.5 MB/s. [The journal](checking-the-promises.md) has each failure.
The storms of machines were not played.

## The stream

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P1 | Every message that the sender accepted is output. **Narrowed:** what is accepted and not yet saved goes with the sender's whole machine, or when another takes over, and producers must resend it. | brief; README 1; stream.md Limits | audit `lost`; all drills; script | held, also with a sender on an empty folder or a backup, and a producer that never resends | 67ab14d | |
| P2 | No message is output twice, however often it is resent. | brief; README 1; proto | audit `duplicate`; all drills | held | 67ab14d | |
| P3 | Each producer's messages are output in order, and one accepted before another was submitted comes first. | brief; README 1 | audit `order`, `real_time_order`; all drills | held | 67ab14d | |
| P4 | Positions go 1, 2, 3... without gaps, also across a reader's reconnects. | brief; README 1; proto | audit `position`; all drills | held | 67ab14d | |
| P5 | A position never changes, for any reader. **Narrowed:** after both machines are put back with their anchors, positions may be used again unnoticed. After an overrule they are, and a reader must give its mark. | testing.md; stream.md Limits | audit `reread`; `two-old-disks` | held, also after a pair of backups was overruled | 67ab14d | |
| P6 | No altered or forged message is output, even if every relay is corrupt. | brief; README 2; protocol.md | audit `altered`, `forged`; the sieges | held | 67ab14d | |
| P7 | A payload of 0 to 64 KiB is carried; a larger one is refused as `TOO_LARGE`, and a gap in the numbers as `OUT_OF_SEQUENCE`. | running.md; proto | audit `refusal`; storms | held | 67ab14d | |
| P8 | A request is accepted whole or refused whole, and a refusal leaves the call open. **Narrowed:** a crash can accept the front of one over 1 MiB. | proto; stream.md Limits | audit `refusal` | held | 67ab14d | |

## Accepted and saved

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P9 | *Accepted* means synced to the sender's log and its anchor: the count never goes back while that anchor lasts, power cuts included. | proto; stream.md | audit `accepted_went_back`; the sieges; script | held, also with a sender on an empty folder or a backup, and a producer that never resends | 67ab14d | |
| P10 | A message is reported *saved* only after the sender holds the receiver's signed receipt for it. | brief; README 3 | audit `saved_early`, `receipt_stale`; all drills | held | 67ab14d | W17 is mended since, and not checked again |
| P11 | What was confirmed as saved is never lost. **Narrowed:** only while one disk is current, and during a refill it must be the one without the hole. | brief; README 3; stream.md Limits | audit `saved_went_back`, `reread`; storms | held | 67ab14d | |
| P12 | `scree receipt verify` takes a true receipt offline and prints a position that covers the message; with any bit flipped it exits 1. | running.md; `--help` | audit `receipt_*`; all drills | held | 67ab14d | |
| P13 | Accepted and unsaved messages never exceed `window_messages`; without a path the sender refuses with `WINDOW_FULL`. | brief; README 4; running.md | audit `window`; `cut-off` | held | 67ab14d | |
| P14 | `window_bytes` bounds them too. | stream.md Limits | script | held, over eight calls | d33223a | |
| P15 | A client that closes its side of `Submit` is answered until its messages are saved. | clients.md | script | held for each kind of call, through an outage and a lost disk | d33223a | |

## Crashes, pauses and disks

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P16 | Either endpoint, or both, can be killed or lose power and restart, with no loss or duplicate. | brief; README 3 | audit `crash`; storms; `crashes` | held | 67ab14d | |
| P17 | Killing, pausing, cutting off or restarting any node costs only time. | brief | storms; `crashes`; the sieges; script | held | 67ab14d | **S1** |
| P18 | No node crashes or stops by itself under those faults, or under attack. | brief; security.md | audit `node_died`; storms `panic`, `false_alarm` | held | 67ab14d | |
| P19 | A sender on an old or empty disk answers only `CATCHING_UP` until it knows all that was saved. | brief; stream.md | audit `saved_went_back`; storms; `old-disks` | held. A replaced majority that runs on was not played | 67ab14d | W17 is mended since, and not checked again |
| P20 | A restarted receiver holds readers until it has all that was saved, and never ends a read before what a reader once saw. | brief; stream.md; proto | audit `answered_behind`; `old-disks`, `shown-not-saved` | held | 67ab14d | |
| P21 | A receiver on an old or empty disk holds readers for the sender's whole backlog. | stream.md | script | held on empty and old disks, also after a restart of the sender | d33223a | |
| P22 | With `allow_behind` and no sender, a current disk shows all that is saved, and no disk shows a write that the stream went on without. | stream.md; operations.md | `shown-not-saved` | held for a lone end, as far as the drill ran. It was not checked for a group | 67ab14d | W16 is mended since, and not checked again |
| P23 | An endpoint on an empty disk or a backup of any age is refilled, and once `one_copy` ends the other disk may go. **Narrowed:** P128, if its anchor has gone back too. | operations.md; stream.md | storms; `old-disks` | held, but three refills [were slow](#the-latest-check) | 67ab14d | **S4** |
| P24 | After such a replacement "the stream resumes within seconds". | operations.md | storms (gaps) | held | 67ab14d | **S1, S2, S4** |
| P25 | Flipped bits, bad sectors and missing or short files at one end are mended from the other, or from the sender's ring. | stream.md | `bit-rot`, `bad-sectors`, `missing-files`; script | held, also where only one follower of six members had the message | 67ab14d | |
| P26 | What neither disk has is named (`DATA_LOSS`, `data_lost`) and never skipped, also after restarts, and the live stream goes on. | stream.md; operations.md | `rot-in-both-copies`, `second-loss-in-refill`, `loss-below-the-sender` | held | 67ab14d | |
| P27 | Damage to accepted messages that the receiver lacks is mended from their other copy. Damage to both stops the sender, which says so. | stream.md | `rot-in-the-only-copy` | held | 67ab14d | |
| P28 | A failed write gives `STORAGE_FAILED`, nothing in it is accepted or signed for, and service resumes without a restart. | stream.md; watching.md | `full-disks` | held | 67ab14d | |
| P29 | Two empty folders stop both ends, and restoring either resumes the stream. | stream.md; running.md | `two-empty-disks` | held | 67ab14d | |
| P30 | Folders of different streams or histories stop both ends, with the remedy. | stream.md | script | held for another stream's folder, and in the cases of N11 and N49, also with whole machines put back. **Broken** by what is left of W2, with an earlier version's backup | d33223a | |
| P31 | A second sender on a copy of the key is refused, and the first goes on. If it has a copy of the anchor too, or is overruled, the newest start wins and the other is fenced. Neither gives a false *saved*. **Narrowed:** with a copy of the anchor a fence lasts only until a restart, and if that copy is current, only calls with a bookmark are safe. | stream.md; operations.md | the three `twins`; script | held | 67ab14d | **S3, N17** |
| P32 | `scree reinstate --overrule` lets a fenced sender take the stream back on its own log. | stream.md; `--help` | `twins-reinstated`; script | held | 67ab14d | |
| P33 | SIGTERM or SIGINT ends a node at once with status 0, and loses nothing. Nodes start in any order. | running.md | script | held | d33223a | |

## Progress

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P34 | Whenever a path of honest relays over live links exists, delivery keeps progressing. **Narrowed:** the path must last, and nothing crosses the [narrowest or slowest](../crates/mesh/DEFENCES.md#known-weaknesses). A trickle is borne for up to 150 s. | brief; README 4; protocol.md | storms `gap`; the sieges | held, with a longest gap of 13 s in the storms and 23 s in the simulated cases | 67ab14d | **G4, G8, G9** |
| P35 | The same on a path whose relays were corrupt earlier. **Narrowed:** where links share a line, only once those relays have new keys. | brief; security.md; benchmarks.md | script | held: 82 of 200 Mbit/s, which is all that was offered, and 78 and 83% in two other cases (all simulated) | 67ab14d | **G4** |
| P36 | Once the faults end, delivery resumes and all that was submitted is saved and output. | brief | audit `stalled`; storms | held | 67ab14d | **S1** |
| P37 | After a warm-up, throughput is a fixed fraction of that path's capacity: a third. **Narrowed:** by default not beyond 12 MiB under way on a link; proved only to 109 Mbit/s and a round trip of 320 ms, without floods; the proved warm-up is years, the measured 150 s. | brief; README 4; protocol.md | audit `needle` (a figure); script | held in the simulated cases, with 40% or more. Real processes on crowded cores [can trickle](#the-latest-check) | 67ab14d | **G4, G8, G9, G10** |
| P38 | If the stream stays behind, the guarantee layer takes over, in some 100 s at most, and the status says `fallback`. **Narrowed:** the README allows 150 s. | README; protocol.md | storms `turn` (a count); script | held: the guarantee took its turn in the storms | 67ab14d | |
| P39 | With `fast_router = false` the guarantee layer alone carries the stream. | running.md | storms `ladder` | held | 67ab14d | |
| P40 | 40,000 messages of 1 KB a second cross 600 relays, 400 of them corrupt and shifting, over flapping links. **Narrowed:** missed on busy machines; 1,000 machines were not run. | brief; README | audit `corvane`, `crash` (figures) | held: 40,011 a second, and 31,786 in `crash`. A minute after a pause of 20 s the stream had caught up, but under `scapegoat` it was still 14 s behind | 67ab14d | |
| P41 | Lossy links use QUIC with no setting, and all promises hold there and with `--links tcp` or `quic`. | running.md | `lossy-siege`; storms; script | held in the storms. `lossy-siege` **ran out of time** in a refill | 67ab14d | **G8, G9** |
| P42 | State is bounded: a relay needs at most 128 MB, and an endpoint 2 GB, whatever the mesh and the neighbours do. | brief; operations.md; protocol.md Budgets | storms `memory` | held in the storms | 67ab14d | |
| P43 | Signature checks, reports and resends do not consume the bandwidth that they protect. | brief; security.md | audit `control_share` (a figure) | held: 5 to 8% at the full rate | 9c99fd2 | |

## Blame

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P44 | A relay that was never corrupt is never excluded. **Narrowed:** a thief of its key can go on framing a healed one, and a relay resumed from a memory snapshot convicts itself. | brief; README 5; protocol.md | audit `exclusion_honest`; the sieges | held | 67ab14d | |
| P45 | No exclusion is permanent: each has an end. | brief; README 5 | audit `exclusion_endless`; the sieges | held | 67ab14d | |
| P46 | The first term is 30 s, and each further offence doubles it, up to a day. | protocol.md | script | held: 30, 60 and 120 s, across a restart. Only a test on a virtual clock, in `evidence.rs`, reaches the limit of a day | d33223a | |
| P47 | An excluded relay on the only path is still used. | protocol.md | script | held: it carried over 80% of what was offered, which is all that the script asks | d33223a | |
| P48 | Each exclusion names a relay, with evidence that `scree evidence verify` takes offline, and refuses with any bit flipped. | brief; README 5 | audit `evidence_*`; the sieges | held | 67ab14d | |
| P49 | Every exclusion stays listed with its evidence, across restarts on a kept disk. | watching.md | audit `exclusion_list`; `siege` | held | 67ab14d | |
| P50 | A relay that drops 1 packet in 2,000 is detected from aggregate counts, and routed round. **Narrowed:** careful droppers are only avoided, never convicted. | brief; protocol.md; security.md | script | detected: `alibi` and `cook` were listed as avoided, and neither was excluded in any sample. On one of three equal paths each kept up to a third of the payload for some 90 s, and then 7% at most | d33223a | **G7** |
| P51 | Relays see only ciphertext. **Narrowed:** no forward secrecy; sizes, times and corridors show. | protocol.md; security.md | script, which searches a relay's memory | held, with either layer and after a refill | d33223a | |

## Producers, readers and retention

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P52 | Of two producers under one name, each is told saved only for its own messages; if they agree both succeed, with one copy. | clients.md; proto | the two `namesakes`; script | held | 67ab14d | |
| P53 | A resend under a forgotten dated name fails with `NOT_FOUND`, and is never doubled. | clients.md; proto | `forgotten-names` | held | 67ab14d | |
| P54 | Other names keep their counts for good, across pruning and lost disks (up to 4,194,304). | clients.md | `million-names`, `empty-after-pruning` | held | 67ab14d | |
| P55 | Retention never removes what is unsaved. | running.md; stream.md | `unsaved-outlasts-pruning` | held | 67ab14d | |
| P56 | Neither end prunes what a named reader has not confirmed, unless `drop_unconfirmed` is set. | running.md; operations.md | `named-readers`; script | held | 67ab14d | |
| P57 | Only the receiver's own limits excuse a missing message. A pruned position gives `OUT_OF_RANGE`, never a jump. | stream.md; clients.md | `empty-after-pruning`, `old-after-pruning`; script | held | 67ab14d | |
| P58 | A named reader that claims a position beyond the end is refused until it is reset, across lost disks; others go on. | stream.md; operations.md | `reader-ahead` | held | 67ab14d | |
| P59 | `stop_at_end` ends with OK only after all that the receiver held. | proto | all drills (`StaleRead`); script | held | 67ab14d | |
| P60 | Clients that take no answers cost bounded memory, and do not stop the stream. **Narrowed:** one producer can fill the window or take all calls. | testing.md; security.md | `stalled-clients` | held | 67ab14d | |
| P61 | Calls end with the statuses that clients.md lists, for the causes that it lists. | clients.md | script; the drills named above | held, also in the cases of N23, N24, N41 and N50. What is left of N17 did not show in its scripts | d33223a | **N17** |

## Clients and commands

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P62 | The Python and Rust producers keep each message until it is saved, and resend through refusals, restarts and a lost disk. | clients.md; docstrings | the two `namesakes`; script | held | 67ab14d | |
| P63 | Their readers yield each message once and in order, and carry on after the receiver's restart. | clients.md; docstrings | script; `tests/test_client.py` | held in the cases of N21, N25 and N33 | d33223a | |
| P64 | A program that resumes from its `bookmark` has each message arrive exactly once. | clients.md; docstrings | script | held: 20,000 messages, with restarts of the programs, kills and lost disks | d33223a | |
| P65 | In Python, a `send` that timed out was not taken, `flush` and the end of a `with` block return only once saved, and a used name is refused. | docstrings; clients.md | script; `tests/test_client.py` | held | d33223a | |
| P66 | `scree send` exits 0 only when all its input is saved. It gives up after `--patience`, and fails on a last line without a newline. | running.md; `--help` | the two `namesakes`; script | held | d33223a | |
| P67 | `scree send --resume` finishes a failed run without duplicates, and refuses other input. | running.md; `--help` | `namesakes` | held | 67ab14d | |
| P68 | A command that fails says why and exits 1; a mistake in the arguments exits 2. An unknown config key is an error. | running.md | script | held | d33223a | |
| P69 | `init` never overwrites a mesh, nor `keygen` a key. A node key that others can read is refused. | running.md; `--help` | script | held | d33223a | |
| P70 | `scree check --topology` counts disjoint paths and choke points truly. | operations.md | script | held on 150 drawn meshes, as far as they had a path, against a count by brute force | d33223a | |

## Keys, members and access

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P71 | Relays' and endpoints' keys can change in mid-stream, with charters installed in any order, and logs refill under new keys. | operations.md | `rotation`, `rotation-in-siege`; script | held, with charters that were installed and with changes that were published | 67ab14d | |
| P72 | A retired endpoint key is worthless once the far end has that charter. | operations.md; security.md | `stolen-keys` | held | 67ab14d | |
| P73 | A relay can join, and a removed one is out once the endpoints have their charters. | operations.md | `removal` | held | 67ab14d | |
| P74 | `install` refuses a forged, foreign or older charter. **Narrowed:** a relay takes an old one that is copied into place before a restart. | operations.md; `--help` | script; `removal` | held, and the narrowing is gone (P112) | d33223a | |
| P75 | A relay's new key ends its exclusion, and `verify --charter` refuses what a replaced key signed. | operations.md; `--help` | script | held | d33223a | |
| P76 | A new root key takes over the stream, with no message lost. | operations.md | script | held | d33223a | |
| P77 | An expired charter stops nothing. The status warns 90 days before a charter or certificate runs out. | operations.md | script | held for a charter, an expired one, an endpoint's certificate and a client's | d33223a | |
| P78 | Without TLS, the API and the admin address listen only on loopback. | running.md; operations.md | script | held | d33223a | |
| P79 | Under TLS a client can do only what its certificate grants, and a revoked one's connections end at the reload. | operations.md | `intruders` | held | 67ab14d | |
| P80 | A node refuses a format that it does not know. Endpoints of different versions wait and lose nothing. | operations.md | script | held for folders, charters, and an endpoint of 96a3072 at either end. Links were not tried again | d33223a, c69c06f | |

## Status

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P81 | `scree status` exits 0, 1, 2 or 3 for well, warning, critical and no answer, and its findings name the true cause. | watching.md; `--help` | `cut-off`; script | **broken:** a member that restarts reports `group_waits` for about a second, though its group has a leader | 67ab14d | |
| P82 | `stopped`, `data_lost`, `storage_failed` and `not_understood` are reported only for their causes. | watching.md | storms `false_alarm` | held | 67ab14d | |
| P83 | `/livez` is 200 unless the process is stuck, `/readyz` and gRPC health while it serves, and `/healthz` unless a finding is critical. | watching.md; clients.md | script | held, also in the cases of N16, N26 and N28 | d33223a | |
| P84 | `scree-witness drill` passes. | testing.md | itself | **broken** on crowded cores: 37 of 39 | 67ab14d | |

## Added later

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P85 | `scree read` prints one payload to a line. | running.md | script | it refuses a payload with a line break. Held in the case of N22 | d33223a | |
| P86 | A reader skips nothing if both data folders were rolled back: it is refused unless its mark is of the stream. | clients.md | script | held for lone ends and for groups | 67ab14d | |
| P87 | A reload keeps the stream, takes all files or none, and warns of a setting that takes a restart. | operations.md; running.md | script | held | d33223a | |
| P88 | A data folder serves one process at a time, and `scree check` tries a config without starting the node. | running.md; `--help` | script | held | d33223a | |
| P89 | Nodes can be upgraded one at a time under load, and going back is safe: at worst the old program does not start. | operations.md | script; by hand | held under load from 96a3072 and from 5d7c667. Going back was not checked | 67ab14d | |
| P90 | What a neighbour sends costs a node bounded work, and cannot cut off its honest links. **Narrowed:** sheer volume, and floods of UDP. | security.md | the sieges; script | the sieges held. In the case of N36, at 3642f34, the relay took no more of a core than in the control, but the cores were too crowded to judge its waits | d33223a, 3642f34 | **G10** |
| P91 | Warnings are limited in rate, and a log that cannot be written is skipped. | security.md | script; by hand | held for a full log, for forged lines, and for 3,000 connections with junk | d33223a | |
| P92 | Both ends report one copy until each has all, and the scrubber finds damage while the far end can mend it. **Narrowed:** only damage that it or a reader has reached. | stream.md; watching.md | script; `bit-rot` | held in the storms of machines, and in the cases of N26, N41, N43 and N46 | d33223a | |
| P93 | No wrong clock stops the stream or loses a message. **Narrowed:** under TLS, one that leaps years ahead turns new clients away. | operations.md; protocol.md | script | held for steps to 1970 and 2300 at each node, with `keep_seconds` | d33223a | |
| P94 | `keep_bytes` and `keep_seconds` bound the log, and the receiver keeps at least that much. | running.md; stream.md | script | held in the cases of N29 and N42, and through replaced disks | d33223a | |
| P95 | Each cause of a stop is in the status, in refusals and in readers' errors. | stream.md | script | held for different streams, outdated folders, two empty ones, the three kinds of damage and a fenced sender. The other causes were not tried again | d33223a, c69c06f | |
| P96 | The admin address serves 200 requests a second without slowing the stream. No metric's label names a relay or a producer, and the page fetches nothing else. | watching.md | script | held: 198 requests a second, and a median wait of 6 to 7 ms with them and without | d33223a | |
| P97 | After a refusal, nothing from `next_seq` on was accepted. | proto | script | held for `WINDOW_FULL` and `CATCHING_UP` | d33223a | |
| P98 | Reading confirms nothing. | running.md; proto | script | held | d33223a | |
| P99 | A lost range is cured by putting its file back from a backup of the receiver. | operations.md | script | held, and the sender was then mended too | d33223a | |
| P100 | An endpoint can move to a new machine with a new key, and the old one is shut out. | operations.md | script; `site-lost` | held | 67ab14d | **S4, N40** |
| P101 | The deployment guide works as written. A unit sees no other node's key, and writes only in its own folder. | operations.md | script; by hand | the faults that were found in the guide and the units are gone. The units were not run again | c69c06f | |
| P102 | Promise 4 has a proof, under the assumptions that it states. | README; protocol.md | reading | not checked again. It was **broken** | 96a3072 | **G10** |
| P103 | If the two logs and the ring lack anything that either anchor has seen, the stream stops, also on a matching pair of backups. | stream.md; operations.md | script | held on a matching pair of backups | 67ab14d | |
| P104 | After that stop both ends go on by themselves once the newest folder is back, or after `scree reinstate --overrule` at either end. | operations.md | script | held | 67ab14d | |
| P105 | A second receiver on a copy of the key is refused, and the first goes on. One that was fenced mends a loss once it is overruled. | stream.md; operations.md | script; storms of machines | held, where the two machines ran in turn | 67ab14d | |
| P106 | Nothing is read or confirmed after a mark that the stream lacks, and a true mark is never refused. | stream.md; clients.md; proto | script; storms of machines | held in the storms of machines, and in the cases of N24 and N25 | d33223a | |
| P107 | An endpoint has room for 10,000 producers with a connection each, and for 256 reads. A client that vanishes gives its room back. | operations.md; security.md | script; `crowds.rs` | held for 2,900, which was the limit then, in 151 MiB. A frozen client gave its room back after 182 s | d33223a | |
| P108 | An anchor of another stream is ignored and then replaced. A damaged one is mended, or the start names the remedy. | stream.md | script | held. Beside an empty folder it stops the stream, as stream.md now says, and the remedy works | d33223a | |
| P109 | An `allow_behind` read at a hole that nobody refills fails after 10 s, and says where to read on. | running.md; proto | script | held | d33223a | |
| P110 | Without TLS the admin address answers only to `localhost` and IP addresses. Other users cannot read the data. | operations.md; security.md | script | held | d33223a | |
| P111 | A disk that hangs is a critical finding. | watching.md | script | held for either data folder | d33223a | |
| P112 | A relay does not start with an older charter than it has run under. | operations.md | script | held, after a reload and after a restart | d33223a | |
| P113 | A sender that lacks messages which it has accepted stops. Once overruled, it names their positions as `unsaved_lost`. | operations.md | script | held | 67ab14d | |
| P114 | A backup that is copied over a data folder does not take it back. | operations.md | script; storms of machines | held at either end while it is down, and while it runs, in the case of N46 | d33223a | |
| P115 | A full disk is cured by pruning, also after a restart of both ends. **Narrowed:** a restored receiver holds its readers first. | stream.md | script | held at either end, and in the cases of N42 and N51. What is left of S1 did not show in one play with small segments | d33223a | **S1** |
| P116 | Pruning waits, up to a minute, for readers that a catch-up has held. | stream.md | script; the two `after-pruning` drills | held | d33223a | |
| P117 | A sender's damaged messages can be given up by hand, and the stream then goes on. | operations.md | script | held, and so it does at the receiver. The saved messages in the file that was moved were reported as lost, as the guide warns | d33223a | |
| P118 | A sender's last segment that is cut, zeroed or deleted while it is down is restored from the ring. | stream.md | script | held for all three | 67ab14d | |
| P119 | Of two versions of one file, an intact earlier one is not dropped for a later one that is damaged. | stream.md | script | held | d33223a | |
| P120 | A sender that another has succeeded is refused, also while that one refills the receiver. | stream.md | script | held beside an emptied receiver. It was not checked during a refill | 67ab14d | |
| P121 | A refill gets what live messages leave of the path, and at least a third. | stream.md | `shown-not-saved`; script | held in the drill and in the case of N37, also on a path that has lengthened while the sender ran. A gang that delays packets (S2) was not played | d33223a | **S2** |
| P122 | A long link is not held back by TCP's buffers, and may have a quarter of `guarantee_bytes` under way. | running.md; operations.md | script | held in part: a link of the lab with a round trip of 300 ms saved 17,000 to 20,000 messages a second, which the script takes as more under way than TCP allows. A quarter of `guarantee_bytes` was not shown, and a tunnel was not tried again | d33223a | |
| P123 | A fenced sender that has saved messages which both others lack mends that loss once it is overruled. | stream.md; operations.md | script | held, where the two machines ran in turn | 67ab14d | |
| P124 | An overrule covers only what that machine knew of, or has stopped for. | stream.md; operations.md | script | held at either end, and at a fenced sender | d33223a | |
| P125 | Damage that turns out to be a passing read error is mended, and costs no message. | stream.md | script; storms of machines | held in the cases of N41, N42 and N45 | d33223a | |
| P126 | The clients repeat their last confirmation that has a mark, and never into another history. | clients.md; running.md | script | held through a kill, a lost disk and a rollback, for the guide's pipeline, and in the case of N51 | d33223a | |
| P127 | An anchor whose folder leaves its file system gives the warning `anchor_moved`. | watching.md | script | held at either end | d33223a | |
| P128 | An end whose anchor is new or was put back is refilled only by a process that has run since it caught up. Otherwise both stop. | stream.md | script; `site-lost`, `old-disks` | held at either end | 67ab14d | |
| P129 | A sender that has replaced another refuses calls without a bookmark, until an operator allows them. | stream.md; clients.md | script | held | 67ab14d | |
| P130 | A group goes on by itself while a minority of its members is dead, frozen or isolated. | operations.md | `failovers`; storms | held | 67ab14d | |
| P131 | What a group has accepted survives the loss of a minority's disks, and is output although nobody resends it. | brief; operations.md | `failovers`; storms | held | 67ab14d | |
| P132 | Without a majority, a receiver's group saves nothing new. | brief; operations.md | `failovers` | held | 67ab14d | |
| P133 | No follower, deposed leader or replaced machine gives a wrong answer. | stream.md | `failovers`, `member-replaced`; storms | held. A replaced majority that runs on was not played | 67ab14d | W17 is mended since, and not checked again |
| P134 | A group that has lost all its disks is refilled from the far end. | brief; stream.md | storms | held | 67ab14d | |
| P135 | A failover forgets no exclusion. | brief | `failovers`; storms | held | 67ab14d | |
| P136 | A member is replaced under load, with no loss. | operations.md | `member-replaced` | held | 67ab14d | |
| P137 | A lone end grows into a group under load, with no loss. | operations.md | `growth`; script | held from one to three, and from three to five | 67ab14d | |

## Running a group

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P138 | A group whose majority has restarted waits for the member that may have the only copy, and names it. It goes on once that one returns or is excused, and loses nothing saved. | operations.md | storms; script | held | 67ab14d | |
| P139 | A stop or `scree group handover` passes the lead on, and members restart in turn with no loss. | operations.md; running.md | `failovers`; script | held in the drill, and in the second of two plays of the script. The first ended in a trickle | 67ab14d | |
| P140 | Both clients follow a new leader, even if the old one has gone silent. | clients.md | script; `test_following.py` | held for the Rust client, after kills and handovers | 67ab14d | |
| P141 | Only the leader says that it serves, so a plain client or the HAProxy config can follow it. | clients.md; watching.md | storms; `test_groups.py` | held for plain clients | 67ab14d | |
| P142 | A group keeps what a named reader has not confirmed, through failovers and lost disks, and every member prunes the rest. | stream.md | script | held | 67ab14d | |
| P143 | A group with full disks can still elect and prune. | stream.md | none from outside | not checked | | |
| P144 | A leader that hears no relay hands over. | watching.md | `groups.rs` | not checked | | |
| P145 | A sender's group demands bookmarks once most of its members were replaced. | operations.md; stream.md | none from outside | not checked | | |
| P146 | Every member enforces certificates and rights, and a group tells apart two producers under one name. | operations.md; clients.md | `groups.rs`, for the first | not checked | | |

## Publishing changes

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P147 | A published change reaches every honest node under the running stream. One that was away catches up by itself, also on an empty disk. | operations.md | script; `publishing.rs` | held while all relays changed keys and the ends lost disks. The relay that was away kept its own, and none was corrupt | 67ab14d | |
| P148 | `publish` names the nodes that have not confirmed, and fails if an endpoint is among them. | operations.md | script | held | 67ab14d | |
| P149 | `publish` refuses a file that would shut out a running endpoint, or that comes from an office that has missed changes. | operations.md | `publishing.rs` | not checked | | |
| P150 | No node takes a forged or old change, and no lost or old folder revives a retired key. **Narrowed:** unless every copy of the log is gone. | security.md; README | `publishing.rs` | not checked | | |
| P151 | `scree member` prints all that it signs, and `undo` takes a change back. | operations.md | `signing.rs`; `publishing.rs` | not checked | | |

## Networks, hosts and files

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P152 | Links work from a host's second address, between IPv4 and IPv6, behind a small MTU and behind address translation. | running.md | script; `test_addresses.py` | held for the first three | 67ab14d | |
| P153 | A link whose UDP is throttled or blocked goes over to TCP. | running.md | script; `test_addresses.py` | held where it is throttled | 67ab14d | |
| P154 | QUIC shares a full line with TCP. | running.md | none from outside | not checked | | |
| P155 | Clients outlast restarts behind a proxy, and ignore `http_proxy`. | clients.md | script; `test_proxies.py` | held: the first for Rust, and the second for Python | 67ab14d | |
| P156 | A forked child that uses its parent's Python client gets an error. | clients.md | script | held | 67ab14d | |
| P157 | `scree send` sends no byte order mark or line ending, and refuses UTF-16. | running.md | script | held | 67ab14d | |
| P158 | A text file may have a byte order mark and CRLF. A key may lie behind a link or in a secret mount. | running.md | script; `saved_files.rs` | held for a PEM bundle and for keys | 67ab14d | |
| P159 | `init` signs no address that could be misread. | running.md | script | held | 67ab14d | |
| P160 | `scree check` finds what would stop a start, and changes nothing. | running.md | `hosts.rs` | not checked | | |
| P161 | An error in reading is never taken for absence. | stream.md | none from outside: its script now stops for another reason | not checked | | |
| P162 | Both first trials in the guides work as written. | running.md; operations.md | by hand | held | 67ab14d | |

## The control room

[The journal](attacking-the-control-room.md) has these runs. Their author wrote none of the features, but did write the mends that they led to.

| | promise | source | check | result | commit | broken by |
|---|---|---|---|---|---|---|
| P163 | One exclusive reader is active at a time, and a standby takes over within 2 s. **Narrowed:** a frozen holder can wake up in the midst of a batch, and only its token stops it. | brief; clients.md | script | held in both clients, through kills, pauses, failovers, and empty and old disks. The 2 s were not timed | 97da1f8 | |
| P164 | Fencing tokens only rise, and no two readers get the same. **Narrowed:** unless both ends are put back whole. | brief; clients.md | script | held under those faults | 97da1f8 | |
| P165 | A new holder skips nothing, and begins after what its name has confirmed. **Narrowed:** a confirmation outlasts the receiver only once it has reached the sender. | clients.md | script | held, as narrowed. It was broken until [W18](bugs/w18-standby-repeats.md) was mended | 97da1f8 | |
| P166 | The example consumer and its standby apply each command once. | clients.md | script | held | 97da1f8 | |
| P167 | A producer is told the true position of each saved message. | brief; clients.md | script | held: for Python under those faults, and for both clients through evacuations | 97da1f8 | |
| P168 | A message keeps its deadline and has its time of acceptance, so a stale one can be told. **Narrowed:** `scree read` judges as it prints, and a line can then go stale in the pipe. | brief; clients.md; running.md | script | held for the times, in Python. The judging was not checked | 97da1f8 | |
| P169 | A heartbeat never says that a dead sender has been heard since. | brief; clients.md | `gateways` | not checked | | |
| P170 | `scree drain` succeeds only once all that was accepted is saved. **Narrowed:** a member that then loses its disk takes messages again. | evacuation.md | script | held with no path, while the sender was killed or lost its disk | 97da1f8 | |
| P171 | The runbook moves the sender and brings it back, with no loss. | brief; evacuation.md | script | held for a group: drained, without warning, and one member at a time | 48e89f7 | |
| P172 | The right to watch changes nothing, and neither reads nor sends. | operations.md | script | held | 62dde42 | |
| P173 | Each named reader's lag is shown, and the log names clients and orders. | brief; watching.md | `gateways.rs`, `draining.rs` | not checked | | |
| P174 | No retry of a Kafka producer duplicates or reorders a record, and each offset that it is told is true. | brief; clients.md | script | held for librdkafka and kafka-python | d8a319a | |
| P175 | A Kafka consumer group neither skips, nor replays what it has committed. **Narrowed:** a whole site that is put back can go unnoticed. | brief; clients.md | script | held in the storms at d8a319a, where a quiet site that was put back replayed all. That case held since | 62dde42 | |
