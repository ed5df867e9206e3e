# A second review, as the holder of 400 keys

**In short.** Three readers went through the code as an attacker would who holds the keys of 400 relays. The first found
fifteen faults, from a retired key that could still forge messages to ways of wasting a node's CPU, and all were fixed.
The second looked for checks that speed-ups had left out. The third found that one held-back packet could stop the
stream for good, and two ways to shut an honest link; all three are fixed. None found a way to convict an honest relay. The review
before these is in [testing.md](what-the-rigs-found.md#bugs-that-fuzzing-and-a-hostile-review-found), and
[security.md](../docs/security.md) has the present state.

A *note* is what travels back along a packet's way, such as a relay's report, and each packet brings a *budget* of bytes
for them. A *turn* is one pass of a node's event loop, and a *life* one run of a process.
[The glossary](glossary.md) has the other terms.

The code was read by somebody who had not written it, with four questions: what can be replayed, what repeats after a
rollback, what harms an honest relay, and what a neighbour can make a node spend. Each finding got a test before its
fix, and unless it says otherwise below, that test was seen to fail.

| finding | how it showed | fix |
|---|---|---|
| The thief of a *retired* endpoint key could forge the other end's acknowledgements for ever, and so fence the sender. During a rotation it could work out the pad that [wraps the key of the data](changing-keys.md#an-endpoints-key) | A forged acknowledgement opened | The pad depends on the whole ciphertext |
| Any stranger could end a node whose log could not be written. The logger reports its failure with `eprintln!`, which panics | A test failed once, when a mesh of another run called its ports. Then on purpose | Such failures are ignored |
| An endpoint resumed twice from a memory snapshot repeated AES-GCM nonces | Equal nonces on different content | Half of the nonce follows from the content |
| Relays could then splice two batches into one | The trial's checker reported an altered message | The digest goes with the batch |
| 400 relays could have the sender's thread check 1,599 pairs of contradicting statements a second, of three signatures each. The cap was for each relay, and not for all together | Counted | 32 a second in all |
| The sender opened any number of notes about a packet, from any neighbour. Only relays enforced the budget | By reading; the first test of it was vacuous, and the second came with the fix | The origin keeps the budget too |
| Notes of 22 bytes made an honest relay exceed its neighbour's limit on frames, and be cut off | An honest relay passed on frames that were small enough for that | No note is shorter than a report |
| Over QUIC the same happened with notes of any size, since a turn had no bound on bytes | An honest backlog ended the connection | The rest waits for the next turn |
| A relay could save up the budgets of old packets, and fill an honest relay's way back | A fresh note was lost | Late notes get a quarter of the cap |
| Anybody could have first packets of QUIC opened without limit | By reading; the test came with the fix | 2,000 a second |
| Pings beyond the cap were read for ever, at nine bytes each | By reading; the test came with the fix | The neighbour is cut off |
| A packet without a map (for [flat ground](flat-ground.md)) could be replayed for ever | Taken 100 times of 100 | 16 visits |
| After a relay's buffer was cut to 6 MiB, one giver and a neighbour that did not answer could leave no room for anybody else | Fuzz `siege`, whose corpus now has the input | Quiet links never take the last 512 KiB |
| In [the parity below QUIC](lossy-links.md#parity-and-large-packets), 98 bytes of bare headers from anybody made a node rebuild a group of 16,800 bytes and cut it into packets | Packets came out | A short datagram is dropped |
| A QUIC connection that was reset and replaced in one turn stayed in the library's table | By reading; not tested | Its last event is passed on |

## Choices

**Nonces.** An endpoint that is resumed twice from one snapshot of its memory must not use a nonce twice. A random nonce
does not help, since the generator is in the snapshot too, and the protocol has no other source. A clock reading makes a
repeat unlikely and not impossible. AES-GCM-SIV or a hash of all the data would add a pass over every byte on the
busiest thread. So the nonce is 48 bits of counter, which is all that is needed without snapshots, and 48 bits of a
keyed hash over the *envelope*, which is all that is encrypted but the data, and the data's CRC-32. An acknowledgement
is all envelope. None of the options was timed.

**Junk notes are dropped, and their sender is not cut off.** An honest relay passes on whatever a corrupt one gives it,
within the budget, and after a restart we no longer know what the budgets were. Any rule that cuts would be a way to
frame it.

**Left alone: hoarded floods.** Relays can save up the signed packets that are meant for everybody, and release them
later. A cap for each life would stop old floods from crowding out new ones, but the receiver answers replayed floods
under its current life. Taking only the newest flood would let such an answer replace the true one. The hoard is finite
and the search for routes does not depend on floods alone, so it is stated in [security.md](../docs/security.md)
instead.

## What held

No way was found to convict an honest relay without its key, to use a signature in another role, or to trip an assertion
with news, levels, reports or trails. Datagrams that were flipped, cut, dropped and replayed did not change or reorder a
frame over QUIC.

## A third reading

The second review ended at 8dad045. Somebody who wrote none of it then read the mesh and stream layers again, and each
change to the product up to 83f8cd8, with one more question: which check did a speed-up leave out?

| finding | how it showed | outcome |
|---|---|---|
| Below QUIC a turn was bounded by bytes and by batches. But a batch can hold 64 datagrams of 8 bytes, and each can open a group of parity | One turn's worth took 174 ms from a neighbour, and 26 ms from a stranger | Fixed: a datagram counts as 256 bytes, which makes a turn a thirtieth of that. Its test fails without the fix |
| Convictions of others could flush out the evidence against a relay | By reading | [Fixed](exclusion-archive.md#keeping-them-after-all) |
| A relay's buffer now follows the round trip in its maps, and a comment said that no neighbour could raise that. Slow links of their own do | By reading | Left, since the growth is bounded. [Stated](../docs/security.md#what-is-not-defended) |
| The bounds on what a relay's connections hold did not grow with that buffer, so on long links it could cut off an honest neighbour | By reading; not run | Left. It costs a redial, and accuses nobody |
| Late answers from the sender's neighbours switch off the copies beyond three | By reading | Left, and stated |
| A scout is not sent into a jammed first link, so the search learns nothing from that turn | A lone path among colluders, simulated on three seeds, was found in 5 to 6 s. With half or all of the corrupt first hops choked, or half of them silent, it took 5 to 7 s | Left. I had expected it to stall the search |
| A status gained a field and kept its version | A new receiver and an old sender saved nothing until both were new, and lost nothing | The formats on the wire are now pinned by a test, all but the envelope inside the encryption |

Four speed-ups had removed or moved a check, and each turned out to be safe.

- An endpoint no longer verifies the signature with which its first hop takes a packet. A forged one would once have
  taken the blame off that hop, so the first step is now believed without it. Evidence still passes the full check.
- A custody statement goes unchecked if its relay has made an excuse for the packet. That report is under the relay's
  own key.
- Packets are decrypted in place. A failed try spoils only a copy, and nothing is used before its tag has held.
- A restarted receiver serves readers once it has all that was saved. What they get is final, and it still names no end
  before it has caught up.

No signed statement and no nonce changed.

## A fourth reading

Somebody who had written none of it read `base`, `stream`, `log`, `mesh`, `net` and the endpoints' daemon at cf70999, before reading the
reviews above. The new question was how to stop the stream although an honest path exists. Nothing was found that loses data, gives a wrong
answer, convicts an honest relay or panics. Each of the first five tests was seen to fail before its fix.

| finding | how it showed | fix |
|---|---|---|
| **One packet could stop the stream for good.** The port gave each status once. A receiver that has refilled the sender puts statuses in packets too, so a relay could keep one until the receiver had restarted, and deliver it just after the new life's. The sender then claims a dead challenge, and the receiver has nothing new to say | The port's last word was the dead life's. That the two ends then wait for each other is by reading | A status is given again after one of another life |
| A relay that is asked twice for its record shows no room until its buffer is empty. A corrupt giver ignores that, and keeps one packet in it | No room for an honest giver in 199 of 200 answers | The pause lasts 250 ms at most, once in 5 s |
| When connections held too much, the one with most was cut off. Twenty neighbours with 280 KB each leave the honest link 700 KB, and it is the one that is cut | Just so, over QUIC | The one whose bytes stay longest is cut |
| An endpoint's TCP queues had a bound each, and none together: 6 MiB for each of up to 640 neighbours | 60 neighbours that did not read, and none was cut | 64 MiB, as over QUIC. Under the old choice of victim this bound would have been an attack of its own |
| A receiver on an old or empty disk served readers before it had the sender's backlog | It served while it was still catching up | See below |
| Slow links of corrupt relays raised honest relays' buffers | Simulated | See below |
| The status of 6a78992 still had no version of its own | Known | The endpoints' version is 2, and a test pins the envelope. A signed packet that does not open is reported as `not_understood` |

**Why the first was missed.** The trial replays dead lives' statuses all the time. But its stand-in for the port passes on any status that differs from
the last, which the real port did not. It does now.

**Readers after a restart.** 6a78992 served readers once the receiver had all that was saved. A reader gets no wrong answer from that: what it is given
is on the sender's disk and final, and no end is named until the receiver has caught up. But a node that comes back with an old disk should catch up before it answers
at all. The sender can see most such disks: they are behind its saved mark, or have forgotten an agreement. For those it now names its whole backlog.
A disk that has all that was saved looks current, and keeps the quick start. If it is a backup after all, a reader may for a moment be offered less than it once saw.

That has a price where CPU is short. On an overloaded machine the longest gap of `crash` was 1.0, 1.2, 3.7 and 4.7 s, against 0.4 and 0.9 s before. The
builds differed in optimisation too, and the worst run also had a p99 of 10.5 s against about 3, which I did not trace. In the simulator, with real endpoints, the gap stayed at 0.1 s or less either way.

**Mixed versions.** Reading the old status too would have spared one upgrade a pause, at the price of a second decoder for ever, and an old receiver
would still have waited in silence. So the version was raised.

### The larger buffer

`corvane` was simulated with the corrupt relays fixed and 45 ms of delay on each of their links. Maps then told every relay to hold 2.1 to 3 times
the usual 6 MiB. A relay cannot judge this by its own links, since most of those may be corrupt. A setting would close it, but nobody could choose one
default for both kinds of mesh. The one delay that corrupt relays cannot raise is that of an honest route, so maps now tell at most twice the average link of the best one.

| simulated for 20 s; p99 in ms, geometric mean | before | after |
|---|---|---|
| that attack, three seeds: the factor | 2.1 to 3, but for the first sample of one run | 1 in every sample |
| its p99 | 46 | 43 |
| `wide-area`, eight seeds. Six did not change; one went from 309 to 270, and one from 290 to 465 | 338 | 352 |
| `wide-area-backlog`, eight seeds | 2,172 | 2,187 |
| `uneven`, three seeds | 72 | 65 |
| `long`, `corvane`, `hunter`, `patchy` and three kinds of `lone`, three seeds | | the same figures |

The bound on a relay's connections stays at 6 MiB. Growing it would hand hoarders the same memory. It costs no packet: one is booked as passed only on
its taker's signature, and a test drops a relay's only connection onward five times and loses none.

**A wrong guess.** I expected junk to cost far more to parse than to decrypt. The worst frame of 128 KB, a report full of news, took 0.12 ms.

**Left alone.** Resends that are cut at other offsets can overlap in the far end's reordering buffer, which then holds more than its 64 MiB of
distinct data, until the gap is filled or the session is renewed. That is by reading; I did not try to make it grow.

### The changes that followed

The same reader then read every change to the product up to a3391f2: soundings, survivors, lifelines, tolls, jams and the answers that retrace a trail.

| finding | how it showed | outcome |
|---|---|---|
| A lifeline comes first for four of its round trips, whatever is heard of it. Its own relays state those, at up to 3 s a link | After one such report it was still the only lane 2 s later | Fixed: one second at most |
| An empty packet can make a route a survivor, and an accomplice's false outage excuses a loss | By reading | Left, and [stated](../docs/security.md#what-is-not-defended). A lane is still planned by trust, and the search keeps its own books |
| A forged trail decides where a flood's answer goes | By reading | Left, and stated. If answers stay away, the next floods widen and then insist on a flooded answer |
| A narrow flood from a hoard sets back a dense relay's turn through its neighbours | By reading | Left. It needs a fresh one for each flood, like the other uses of a hoard |
