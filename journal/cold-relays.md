# Relays pay for waking up, and most cures failed

**Summary.** The first profile of a real `corvane` is flat. Some 350 relays take turns on the cores, and each wakes with cold caches, so a turn that does nothing costs 75 µs.
Of eleven things tried, three small ones are kept. **The largest gained a core on a crowded machine, and lost one on a quiet machine.** [The roofline](roofline.md) says what limits each figure now.

## The profile

67ab14d0 under the audit, on 16 cores of a crowded 32-core virtual machine, where the router had thinned its work. These are the relays' cores, by `perf`.

| | `corvane` | `field` |
|---|---|---|
| the transport's own code | 0.8 | 1.05 |
| quinn | 0.6 | 0.7 |
| maps and the standard library | 0.8 | 1.0 |
| sleeping, waking and timers | 0.75 | 1.0 |
| the kernel's UDP | 0.6 | 0.65 |
| allocating, page faults and copies | 0.85 | 0.95 |
| the lab | 0.45 | 0.65 |
| the mesh crate | 0.35 | 0.4 |
| Ed25519 | 0.35 | 0.3 |
| TLS, and the handshakes' arithmetic | 0.35 | 0.4 |
| AES and BLAKE3 | 0.35 | 0.3 |
| **all, with the rest** | 6.5 | 7.6 |

A later trace counted what `corvane`'s relays get in a second: 5,200 packets of data, 1,400 small ones, 6,400 confirmations, 3,500 statements, 470 new connections, 51,000 pings, nearly all from the gang, and **13,800 reports**.
That is 2.1 for each hand-over, where the simulator has 1.1. My reading is that a real commit outlasts the 2 ms for which an acknowledgement waits, so the receipt needs another.
Of 41,000 turns, 7,400 only sent or read an acknowledgement of QUIC's, and 5,700 did nothing.

## What was tried

*Crowded* figures are from that machine. Those in percent are the time for each wake-up, with a quarter of the relays of one run changed and a quarter not.
*Quiet* ones are three runs in turn with their start, on a 32-core virtual machine of their own, without link-time optimisation.

| | whose | crowded | quiet | kept |
|---|---|---|---|---|
| All nodes load the program at one address | rig | -8% | `corvane` 11.9, 11.4, 12.2 cores to 11.5, 11.3, 10.8 | yes |
| The writer sets the reader's timer, so that crossing loopback wakes nobody (87ff4d56) | rig | with the first and fourth rows, 12.1 cores to 10.4-11.8 | with the third too, 12.2, 12.0, 12.0 to **13.4, 12.7, 13.7** | no |
| The timer follows every deadline that is put off (557e663f) | product | not timed | only with the row above | no |
| glibc keeps 2 MiB of freed memory, or 0.5 (cfcdb112) | product | page faults from 0.2-0.3 cores to 0.05, or 0.12 | nothing with 0.5. A besieged relay grew to 16.3 and 15.6 MiB, where a test allows 16 | no |
| mimalloc 2 and 3 | product | nothing | | no |
| Huge pages for code, heap or both | either | -4 to -6%, for up to 12 MiB a relay | | no |
| Each relay is tied to 1, 2 or 4 cores | rig | nothing | | no |
| Each client stays on one thread | product | nothing | `calm`'s gRPC 1.27, 1.33, 1.25 cores to 1.22, 1.10, 1.16; nothing on `corvane` | yes |
| A busy producer's acceptances wait up to 6 ms for its next receipt (9e08c75b) | product | nothing | gRPC 1.19, 1.08, 1.10 to 1.14, 1.09, 1.07. I did not count how many waited | no |
| One thread for clients | product | | gRPC 0.8 cores, but `calm`'s p99 was 55 to 74 ms against 44 to 47 | no |
| Long writes start their writeback piece by piece, and the lab's disk copies less | both | a model of the sender's two files: 143-253 MB/s to 296-573, by the first alone | nothing yet, since the disk is not what limits `ceiling` | yes |

**Why the timers lost.** I had measured 3 µs for setting one. On a busy core the scheduler's tick comes sooner, so the hardware's timer is left alone. On an idle one it has to be programmed, which in a virtual machine means leaving for the host.
That is my reading, and was not traced. On `ceiling` the sender's thread for links went from 0.54 cores to 0.86. **So judge anything that touches sleeping on a quiet machine.**

**Decoding.** Reed-Solomon's half millisecond was the library's: it evaluates a polynomial at 65,536 points for each block. 38ab4207 evaluates only the first few, and was not timed. It gave way to [a code without tables](parity.md).

## Not built

| option | why not |
|---|---|
| aws-lc | AES is 3% of the relays' time, and [its check of a signature is no faster](shared-signatures.md#which-ed25519) |
| Forwarding before the confirmation | A large frame already leaves at once, and the confirmation at the turn's end |
| A confirmation that waits for the next report | By reckoning 0.3 cores on `calm` and none on `corvane`, whose links are too quiet. It would use up the slack by which a giver tells jitter from an outage |

## Ten thousand clients of a group

Handshakes now have up to eight threads of their own. How long a crowd takes to return was not timed.

Each client held a second connection to the leader, to watch it. Charging less for that one could not make 20,000 fit, since each really holds about 47 KiB.
Watching on the connection for data would put a claim behind a backlog. So a client now stops watching the leader while that serves it and nobody else claims to lead: a successor announces itself, and a leader that steps down ends its calls.
