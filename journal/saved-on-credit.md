# Saying *saved* without a fourth sync

**Summary.** A lone sender noted each receipt in its anchor before it told anybody. It now notes once that it *may* tell, and a start that finds this waits for its backlog.
A message waits for three rounds of syncs and not four. That is 0.9 ms on a quiet disk, and 5 ms on a crowded one. **`calm` is still 11 to 14 ms over its round trip, where the target is 6.**

## Where the wait goes

Commit 72979ee5 stamps each stage in both endpoints, and `x/go` there follows every seventh message through them. Each cell is the mean of the messages near the median, in ms.
Each column is **one run** of 7 or 8 s under the audit, seed 70101, built without LTO. The quiet ones had a virtual machine of 32 hyperthreads with one disk.

| stage | `calm`, before | `calm`, now | `corvane`, now | with three members | `calm` before, on a crowded host |
|---|---|---|---|---|---|
| the audit's own batching, and gRPC both ways | 2.1 | 1.9 | 2.3 | 4.5 | 3.6 |
| waiting for a commit | 0.9 | 0.9 | 1.3 | 1.3 | 1.8 |
| the sender's syncs | 1.0 | 1.0 | 1.4 | 2.6 | 3.0 |
| the port gathers again | **1.4** | **0.8** | 2.6 | 2.0 | 1.2 |
| sealing and signing | 0.1 | 0.1 | 0.6 | 0.6 | 0.2 |
| relays, beyond the best round trip | 3.5 | 3.5 | 6.6 | 8.6 | 9.1 |
| waiting for the receiver's disk | 0.2 | 0.2 | 0.4 | 0.3 | 1.6 |
| the receiver's two rounds | 1.3 | 1.2 | 1.9 | 4.4 | 3.8 |
| the receipt's check and note | **0.95** | **0.09** | 0.15 | 0.14 | **5.2** |
| answering the calls | 0.5 | 0.5 | 0.8 | 1.5 | 1.2 |
| all hand-offs between threads | 0.8 | 0.8 | 1.5 | 1.7 | 1.8 |
| **over the round trip** | **12.8** | **11.0** | **19.5** | **27.5** | **32.5** |

The second column also lets a packet that left late earn the next one some slack. The stages keep the two gains apart. The fourth has a heartbeat each second, and not five.

## Which sync can go

| round | could it go? |
|---|---|
| The sender's, before it sends | After a power cut the receiver would be ahead. If that is lost too, a position that was read goes to another message. The receiver could hold its output until it hears of the sync, but that word travels with the next packet, which is later than the sync |
| The receiver's voucher | The anchor's note could vouch, side by side with the log. But a backup that lacks just the last commit would then pass for a torn write, and a lost anchor would hide saved messages |
| **The receipt's note** | It serves only so that a restart gives no lower count. All that it could name is in the ring anyway |

## Credit

The note says either that nothing beyond its saved mark has been called saved, or that all which it calls accepted may have been. A start that finds the second gives no count until all that is saved.

| when is there credit? | verdict |
|---|---|
| Always | After an outage, a restarted sender would refuse all until its whole window had crossed |
| For a fixed number of messages | No note is needed, but on a narrow path or beside a full receiver any number is too many |
| **While the last receipt took under 250 ms, and the next is not late** | Chosen. A change costs one note. It takes a third value of a stored flag, so the note has its old form |

**Costs.** A sender that crashes in full flow gives counts a round trip later. If the receiver's disk fills within that quarter second, it gives none until there is room.
A receiver's machine that is put back by no more than a commit, while the sender crashes, is no longer seen to have gone back. It gets the same messages again from the ring, where the stream used to stop.
If the ring and the log have lost them too, an overrule names them as rolled back. At first it did so beside a receiver of a later generation too, which two stories refused.

## Not taken

| option | result |
|---|---|
| No lingering: commits back to back | The same 11.0 ms. What the commit saves, 0.4, the port and the receiver's queue take. It makes 950 commits a second for 610, and 0.4 cores more |
| Spare files at this rate, or room for the voucher in the first write | Both runs met a host that stole cores, and show nothing |
| Fewer hand-offs | None costs more than 0.17 ms. Each keeps a disk's or a client's work off the mesh's thread |

## What limits it now

Of the 11 ms, 5.4 are outside the endpoints, and three rounds of syncs on this disk are 2.2. So **7.6 ms are left even if nothing is ever gathered**, and gathering less costs the relays' CPU.

**Without the port's slack,** and with other changes to the mesh, two later runs of `calm` were 14.2 and 13.0 ms over the round trip (seeds 70312 and 70313). They had no control, so the stage's gain has not been seen in the whole wait of a merged build.

## A month of log files

At the rated load that is 1,581,000 segments. A start listed the folder over a dozen times, and a running end twice in every two seconds. A start now lists it once, and a large folder remembers its few other names.

| both ends, on a crowded host | until both are healthy, s | peak memory, MiB |
|---|---|---|
| before | 27.6 | 1,175 |
| the other names remembered | 14.2, 14.0 | 714 |
| and one listing | 9.4, 7.8 | 504 |

Nearly all files were empty, under valid names. The mean wait was 11 to 17 ms in all of these runs. No new log was timed beside them, so the target of 10% is not checked.
