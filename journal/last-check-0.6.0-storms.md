# The last check of 0.6.0: storms, streams and known bugs

**Summary.** This is one half of [the last check](last-check-0.6.0.md), on d976b022, by a model that wrote none of the product. **No record showed a lost, repeated, reordered or altered message.**
Three plays broke: a storm by a false warning that lasts, and two of twelve measurements of the commands' wait beside bulk. Four scripts still show limits that the manual states.

It had ten cores for 57 minutes, a build without link-time optimisation, and a disk that runs with 600 relays used too. The storms' data was in memory. The commands are those of the
independent checks, which are not in this repository.

## Results

| Check | Result |
|---|---|
| `record/storm --seeds 64300-64333,64340-64348`, with every kind of client, on two cores each | **42 of 43,** with 536,333 messages and 7,724 faults. Seeds 64321 to 64323 had `--set rig='"plain"' --set anchors=true`, and 64320 `--plant --set drop_unconfirmed=false` |
| Faults planted in the record of 64320 | 33 of 34 were caught. The other was no fault |
| `nemesis --seeds 64300-64319` | 20 of 20, with 594,384 messages and 1,874 faults. The longest gap was 16.7 s |
| `nemesis --seeds 64320-64339 --members 3` | 20 of 20, with 733,977 messages and 1,171 faults, and gaps of up to 10.4 s. Seeds 64322, 64333, 64335 and 64337 were void at first, since a refill outlasted the peace, and the rig gave them a longer one |
| `nemesis --seeds 64340-64345 --members 5` | 6 of 6, with 24,710 messages and 334 faults |
| `streams/run storm --seeds 64300-64309` | 10 of 10 |
| `streams/run storm --seeds 64310-64319 --members 3` | 10 of 10 |
| `streams/run refusals tunnel`, and `tunnel --members 3` | 6 of 6, and 5 of 5. Unmodified c104 carried out 200 of 200 operations in each |
| `streams/run urgent` | **10 of 12** |
| `kafka/run`, with librdkafka, kafka-python, kafkajs and kcat | 15 of 15 |
| `bugs/run loss wrong hole` | 12 of 13. The other is outdated, and its port passes |
| `bugs/run`, the other open scripts | **15 of 19** |
| `bugs/run`, the fixed bugs | 186 of 190. Four are outdated, and their ports pass |
| `progress --seed 64300`, simulated | 28 of 28. The least share was 39%, and the longest gap 28 s |

The storms that were under way when the time ended were cut short, and have no verdict.

## Each failure

| What failed | Why |
|---|---|
| Storm 64340: the sender's group was not well within 60 s of the last fault | **A new bug, and no loss.** A member came back from a backup in which positions 1705 to 1720 were unsaved. The group had pruned those by then, so the member set them aside, and warned `set_aside` to the end. The stream ran on. All that had been sent before the restore was read, except under the names that two programs share on purpose. That the pruning is the cause is inferred from the record. The storm ended there, so its last checks did not run |
| `urgent/100-backlog-against` | The commands' p99 was 266 ms beside bulk and 128 alone, where 100 more are allowed. In the try before, bulk kept 67% of its rate, where 80 are asked. **Not traced.** A script was filling the same disk with 370,000 files. Two later plays gave 123 and 118 ms, and d9206f27 missed one try of three |
| `urgent/20to5-burst-along` | The p99 was 566 ms against 149, where 300 more are allowed. In the try before, bulk kept 75%. A play of the row above shared its cores for some of that time, by mistake. But of three later plays on two cores of their own, one broke too, with 543 and 639 ms, and the others gave 406 and 177. So it is the product's, as the known issues say of a link that narrows |
| `producer-goes-on-after-a-failed-record`, `replaced-majority-accepts-what-is-never-saved`, `kafka-python-stays-at-evacuated-sender` | They ask for what no endpoint can know or do. The manual's limits and known issues have them |
| `franz-go-groups-are-refused-at-their-second-start` | The group has committed nothing, and its `client.id` does not name it. So it is refused, [by design](kafka-asks-or-refuses.md#groups), and skips nothing |
| The planted "standby that repeats what is confirmed" | The plant's fault. It chose a grant whose holder had only unconfirmed messages in hand. Planted in each of the three grants that do pass a confirmation, it was caught |

The later plays of `urgent` only show how much it varies, and both rows count as broken. In all rows with a steady line, bulk alone got only 39 to 60% of it.

## The scripts that were ported

Each original was played too, and fails for the reason given. No second reader has checked these ports.

| Script | Why it is outdated | The port |
|---|---|---|
| `gateway-skips-after-a-rollback` | It confirms only after its exclusive read has ended, which now fails | Uses `--exec` |
| `sound-zstd-batches-are-called-malformed` | Its bare Produce 7 passes for kafkajs, and is asked to come again (by reading) | Sends Produce 8 |
| `allow-behind-hangs-at-hole` | Parity mends its byte | Removes the parity files |
| `old-sender-fences-standby` | It looks for a paragraph that the manual no longer has | Takes its own branch with a new key |
| `upgrade-hides-intact-messages-before-a-gap` | It knows an overrule, and not `scree vouch` | Runs the `vouch` that the refusal names |

## The promises

The numbers are those of [the list](promises-0.6.0.md). *Held* means that these plays judged it and found nothing. All loads were far below the full rate.

| Verdict | Promises |
|---|---|
| **Broke** | W2 and F4: the lasting `set_aside` of storm 64340. The storm's checker files it under S8, though all clients went on. Also the target that bulk adds at most 100 ms to the commands' p99, or 300 after a line narrows |
| **Broke, as the manual says** | S1 at a replaced majority that keeps running. K4 behind a record that kafka-python has let expire. K9 for kafka-python at an evacuated sender |
| Held in the records | S1 to S8, S9 (in the relays' memory), S10 to S12, S13 (no early pruning), D1 to D7, D9, D15, G1, G3, G4, G6, G8, G9, M1, M5 (at these loads), M9, M10, C1 to C4, C6, C8, C10 to C12, C14, C15, C17, C21, C22, C25, L1, L3 to L5, K1 (without Java), K2, K3, K5, K7, K8, K9, K11, K12, E1, E10, B1 to B3, B6, B7, B10 (the drain), B11 (formats 1 to 3), R1, X1, X2 (receipts and names), O1, T1, T2 (with equal clocks), T3, T5 (slow readers), N7 |
| Held in a script or two | M2 (on the lines of those scripts, and simulated), M16, D8, D10, D11, D12, D13, C13, C16, C19, L2 (1.3 to 1.7 s), X3 (a folder that cannot be opened), X7 (status, drain and handover), F5, F6, F8, F10, N1, N6, N8, N9, O5, O6, O7 |
| Not tested here | All others. Among them are M3, M4, M6 to M8, M18, B13 to B24, X4's shares, X5, X6, T4, F1 to F3, F7, F9, N2 to N5, O2 to O4, O8 to O11, and streams or tunnels under TLS. Old bugs' scripts touch many of these, which is no verdict |

## What was found before the last changes

An hour of reading and of new scripts on d9206f27, on four overloaded cores. Each script was played again on d976b022.

| Finding | How it showed | On d976b022 |
|---|---|---|
| **Expired lines passed for fresh** | `scree read` waited for a full standard error, before a write or with a line in the pipe. Or it was stopped between its verdict and the write, in 1 of 20 stops | None. In 10 of 20 stops of 2 s the read is killed, as documented |
| **Two reads into one pipe were reordered** | One took back an expired line by emptying the pipe and writing the rest again, while the other wrote on | 80,000 lines in order |
| **Evidence was lost** | A sender without `main` kept its exclusions in memory, and dropped them when it started again on `main`'s folders | 3 of 3 are kept |
| **A group's status never returned to 0** | `streams/run storm --members 3 --seeds 64203`. A member that had lost the lead kept a further stream's full window in its gauge | The short script passes. So does that seed |
| Bulk starved while a relay stalled | Of 500 messages a second, it saved 82 to 116 under stalls of 50 ms, and about 30 under stalls of 200 ms | 499 and 347, in one run on freer cores |

These found nothing on either commit: some hundred random plays of `scree read` under signals, and sites whose folders failed and returned under load, with single ends and groups of three and five.
The exception is a group of five on d9206f27, whose bulk stream fell 48 s behind. One random play on d976b022 hung in its own blocking read, after all lines had come, and the script was mended.

**Overloaded cores give false failures.** Seven scripts that failed or gave no verdict on d9206f27 passed on d976b022 with cores to spare, and so did the five of them that were played again on d9206f27.
The reordering links, for one, gave 24 to 31% of the path on full cores, and 51 to 77% on free ones, where c8e918b0 gave 72 to 80%. They now give 54 to 67%.
