# What the rigs found

**Summary.** These are the first long campaigns of each rig, the bugs that they found, and the bugs that were planted to test them. Figures are of the commits that they name.
[The rigs' guide](../testing/README.md) has the commands.

## The witness

None lost data or gave a wrong answer.

- **A fenced sender kept its successor from refilling.** It stayed in the mesh, where relays cannot tell the two apart. The
  live stream ran, but a refill of some tens of megabytes took 37 s once and did not end within 90 s three times, which left
  one copy. A fenced sender now leaves the mesh.
- With both copies of a state file damaged, the start failed without naming a remedy. It now names one.
- **`scree read` tried for ever with a revoked certificate,** and blamed a receiver that was catching up. The Rust client now fails
  at its first connection.
- **A refill behind a backlog threw away most of what it was sent.** After each 8 MiB its patience was back at 2 s, so it gave up on
  the next, which was only queued. On an overloaded path of 80 Mbit/s it gained 35 MB in 120 s, and now gains 104.

In `stalled-clients` the sender took 139 MiB and the receiver 85. In `million-names` they took 336 and 302.

## The trial

At d33223a, **20,000 new seeds passed**. These counts are from other seeds at 9bac168, with 9.05 million messages:

| fault | times | fault | times |
|---|---|---|---|
| power cuts | 120,666 | disks emptied | 80,986 |
| crashes set to fall inside a job | 120,214 | disks rolled back | 80,875 |
| kills | 59,883 | bits flipped | 43,365 |
| starts cut short | 63,218 | clones started and fenced | 44,854 |
| failing syncs | 59,866 | receipts forged | 64,829 |
| disks filled | 60,552 | handshakes replayed | 63,393 |

### Planted bugs

Each is a patch, applied to a scratch copy. Without one, none of the 200 seeds fails. The counts are of 2bcc70d.

| bug | seeds that fail, of 200 |
|---|---|
| a skipped sync | 162 |
| a skipped signature check | 86 |
| a receipt before the sync | 190 |
| no fence at the receiver | 32 |
| an outbid sender bids again | 112 |
| accepted before the sync | 48 |
| repeats are not compared | 167 |
| a call is told its name's count as its own | 165 |
| the last name forgotten looks new | 95 |
| two old folders go on with each other | 76 |
| an end is named without asking the sender | 68 |
| a claim need not answer the challenge | 127. It was 0 until the simulation learned to replay a whole handshake in order |

### The model check

[A stateright model](../testing/trial/tests/model/main.rs) of the handshake. Each write of the receiver is a step of its own, which a
backup can catch and a crash can lose, so it covers the second sync and promises to dead clones. With two messages and three sessions it holds
for every order of delivery and any two of seven faults (a crash, an empty disk or a backup at either end, or one clone). It also holds for
two longer stories: a backup with a write that the stream went on without, and a clone that died before it served. A third, a race with a successor, has not been searched to its end. It fails when any one of eleven rules is left out.

[A second model](../testing/trial/tests/model/anchors.rs) has a standby for either end, five sessions, and three lost disks or machines at any moment. It runs the product's rule. No position changes, no accepted message goes, a current disk is
enough beside current anchors, and it fails without any one of seven rules.

The first is a model and not the product's code, and it leaves out checkpoints, holes and pruning. The dead clone ran with four sessions, since
five had passed 16 GB when it was stopped.

### Bugs that it found

| seeds | bug |
|---|---|
| 6277, 8186, 13745 | **A receiver's backup could hold a write that the stream had gone on without.** Restoring it stopped the stream, or made a restarted sender drop accepted messages |
| 505, 3323 | A file's first commit, torn at its start, was taken for lost data and stopped the stream |
| 5879 | A hole that the far end had pruned was excused although the next start needed it |
| 2110, 7889 | Pruned positions were reported as lost, in two ways |
| 5368 | **An `allow_behind` reader of a restored receiver saw such a write.** The receiver now [syncs twice](second-sync.md) |
| 7689 | A promise that a backup caught before its sync fenced the only sender |
| 44, 325 | The new `doubt` file could be left with two unequal copies |
| a story | After two empty disks, restoring the receiver's backup fenced the only sender |
| a story | [A clone that never served](fencing-and-doubt.md) fenced the only sender, through a backup or a delayed status |
| 205116 | A power cut and then a flipped bit made the sender's last accepted commit pass for a torn tail. *Accepted* now waits for the entry that vouches for it |
| a story | A commit was reported saved while a start would still hide it from `allow_behind` |
| 1903, 9316, 10135, 19059 | So was one that had failed in one file and been written again in another |
| 108573 | A flipped bit in the entry that vouches for the last commit, and then a restart, hid saved messages from `allow_behind`. That entry is now written twice |

Seeds 9344, 15012, 17498, 17625, 18576, 20456 and 22988 failed in the same run as 6277 with like symptoms, and were not traced one by one.
[The journal](stream-recovery.md) has the fixes. Three times it was [the checker that changed](changed-tests.md).

## Chaos

The tables are of the general attacks.

| at 06341af | seeds | failed | faults | messages | relays corrupted | exclusions verified |
|---|---|---|---|---|---|---|
| `chaos --whole` | 2,000 | 0 | 127,394 | 1,769,173 | 12,431 | 1,732 |

Half finished within 0.15 s of having a path, 99% within 2.4 s, and the slowest in 17.1 s. Two earlier runs of 1,000 seeds
had no failure either. To see that seeds can fail, bugs were planted in the mesh layer by hand:

| planted bug | seeds that failed |
|---|---|
| A relay's record leaves out the packets that it holds | 23 of 24 |
| An expired packet is not booked | 20 of 24 |
| A neighbour's tally is believed | 17 of 24 |
| A restarted relay keeps its life | 11 of 24 |
| The verifier skips the accused's signature | 17 of 60, after the forger was improved; 0 of 24 before |
| A giver skips the taker's signature | 1 of 60, so the fixed set of 24 can miss it |

### A lone dropper

One relay on the busiest route of 24 calm relays, at about 500 packets a second, for 10 simulated minutes. One seed, at
6f16d6e. "Avoided" means named by the sender and on no
planned path; for `frame` and `collude`, naming the next relay and leaving that link counts too.

At 1 in 2,000 and at 1 in 20,000, each of eight kinds was avoided after one or two losses, and then cost 0.2 to 0.9 packets a minute. `drop`, `cook` and `substitute`
were excluded with evidence. With real processes on `calm` it took 1 to 3 losses.

## Fuzzing

| target | input | what it demands beyond "no panic" | inputs tried |
|---|---|---|---|
| `connection` | preamble and framing | only a neighbour's preamble passes; frames equal a plain model's however the stream is cut | 10 M |
| `parity` | datagrams from four hostile senders, among an honest one's | the honest packet survives the losses that its checks cover; no more bytes come out than went in | 0.42 M |
| `calls` | QUIC's first packets, altered and sealed again | only the link's pass earns an answer; none connects; an honest call still gets in | 0.9 M |
| `frame` | link frames | one encoding each; no packet passes that an endpoint did not sign | 10 M |
| `record` | any record, signed by a corrupt relay | it convicts only its signer, and once | 10 M |
| `evidence` | evidence files | no splicing convicts the honest relay | 10 M |
| `docket` | the list of exclusions | it can be shown and added to | 10 M |
| `archive` | the two files that hold it | if it opens, it can be added to and loses nothing | 10 M |
| `receipt` | receipts | only the genuine one passes | 10 M |
| `stream` | items, batches, statuses | one encoding each | 10 M |
| `batch` | batches and checkpoints of every format | a checkpoint comes back from its encoding, also after any batch | 1.1 M |
| `raft` | frames between a group's members | one encoding each | 22 M |
| `member` | a group's member and its store, among peers that lie | nothing more | 0.97 M |
| `kafka` | Kafka's requests, and record batches with each compression | whatever is taken comes back the same in a fetch | 4.2 M |
| `config` | config files | whole, or refused with a message | 19.7 M |
| `keys` | key files, charters | only the root's own charters pass | 10 M |
| `membership` | the membership log as a file | only the office's own files pass | 8.7 M |
| `gossip` | calls from strangers, and answers from lying neighbours | the log stays the office's and only goes forward; calls and dials keep their bounds; an honest caller still gets through | 0.29 M |
| `log` | a data folder, with valid checksums on any content | the log yields just what it says it holds; each end opens or refuses it | 12.8 M |
| `anchor` | an anchor's note and session, with valid checksums | each end opens or refuses it, also as it grows into a group | 0.17 M |
| `relay` | up to about 30 steps by four hostile neighbours | see below | 15.3 M |
| `siege` | the same, with steps repeated up to 6,000 in all | see below | 0.36 M |
| `timed` | as `relay`, with beacons, timetables, answers and confirmations too | the same; honest neighbours get only valid frames; an honest packet is passed on and answered in time | 0.84 M |
| `spread` | as `timed`, with rounds, chunks, floors and false answers too | the same; an honest neighbour is fed although a thief calls in its name | 0.04 M |
| `ladder` | as `port`, with the guarantee layer alone, false timeouts and beacons of earlier lives | as `port` | 0.05 M |
| `port` | both ports among three lying relays and an honest one | no spinning; the honest relay is never convicted; 100 KiB arrive within 10 s | 1.1 M |
| `group` | elections, pauses and power cuts in any order, beside a thief who replays any frame | followers originate nothing; no relay can be convicted; the last leaders reach each other within 7 s | 0.01 M |

The counts are of runs after each target's last finding. Most inputs to a decoder are refused early, as they should be.
TLS and QUIC are libraries. Only QUIC's first packets are fuzzed through them.

The relay's neighbours hold their own keys and 5,120 packets that the endpoints signed. They offer, replay, flood, sign
false custody, send raw bytes, connect and disconnect, while time passes or jumps. The relay has to keep its heap within
a quarter more than its buffer and its output within its caps, sign nothing that convicts it, keep its timers from spinning, carry an honest
neighbour's small packet at once, and fall silent in the end. Seven bugs were planted to test these checks. The corpus
caught six. It missed a removed cap on control traffic, which now has a test of its own.

### Bugs that fuzzing and a hostile review found

Each is fixed. The first three came from the fuzzer, and the others from reading the code as one who holds 400 relays' keys.
All but the checkpoint have a named test; its input is in the corpus.

1. A backup unpacked over a newer folder left two versions of one segment. The log then claimed positions that it could
   not read, on which a start would loop for ever. A start now keeps only the later one.
2. A checkpoint at the last possible position overflowed at the start.
3. A neighbour that had been cut off for forging custody was dialled again without pause.
4. A relay could claim a round trip of 71 minutes for its link, and so drop packets without blame for hours.
5. Each repeat of a false report, and each forged record, cost the sender signature checks on the thread that sends.
6. With floods recorded from 33 starts of the endpoints, relays could be made to pass them round for ever.
7. One read could hold 48,000 empty frames, and each ping among them walked the whole buffer, even over the cap on answers.
8. What a relay queues was bounded for each neighbour and not in all: 6 MiB times 64 connections.

### A second review

It found fifteen more, which [the journal](security-review.md) lists with their tests. What is still open is in
[security.md](../docs/security.md#what-is-not-defended).

The counts in the table above are from before it. The later runs were short. At b322e65 they found nothing in `stream` (9.9 M inputs),
`connection` (9.5 M), `frame` (2.0 M), `record` (1.3 M), `evidence` (1.0 M), `log` (0.63 M), `relay` (0.31 M), `port` (26,000) or `siege` (18,000).
At 853f395, `relay` (0.66 M) and `port` (140,000) found nothing, and `siege` found one of the fifteen. After the fix it
found nothing in 210,000.

At 83f8cd8, five and a half minutes each found nothing in `stream` (30 M), `log` (3.0 M), `parity` (0.66 M), `relay` (0.60 M), `calls` (0.16 M),
`port` (32,000) or `siege` (26,000).
