# The mesh carries its own membership

**In short.** The office appends each change to a signed log, and every node works out its own charter from it. The log travels over plain TCP calls on a thread of its own, and never over the links.
An endpoint finds out who has it by a signed roll call. [The protocol](../crates/mesh/FORMATS.md#the-membership-log) has the formats, and [operations](../docs/operations.md#changing-members) the steps.

The problem was a count. Rotating an endpoint's key took two rounds of `install` and a reload on 602 machines, which is 2,400 commands. It now takes seven.

## Options

Only the chosen ones were built, so these comparisons are by reasoning.

| what travels | verdict |
|---|---|
| each node's charter, routed to it | needs a known honest route to every relay, and a rotation reissues them all |
| a Merkle root with proofs | a relay cannot supply the proofs of those behind it |
| **signed changes that state values** | any neighbour can serve any other, from any age |

| how it travels | verdict |
|---|---|
| frames on the links, and a plain call to rescue a relay whose keys are stale | the first design. Two ways to test and to bound, of which the one that matters would seldom run. Followers of a group hear no frames, and calling all neighbours would push the stream's links out of a relay's 64 places |
| **plain calls alone** | the rescue has to withstand strangers anyway, so links add nothing. The mesh thread only accepts the call. The price is that the log is no secret |

**A fork is healed by a new volume.** The first design let nodes take any signed block with the next number, so that a restored office could be forced through. Changes that span blocks could then be spliced from two histories.
A strict hash chain, which a statement of the whole mesh may replace, has no such states. The same rule bounds the log, and starts it in an older office, whose nodes may have missed any charter.

**An endpoint keeps the log beside its config.** The first design had an endpoint without an anchor wait for `publish`. But a wiped machine looks just like a replacement at its first start, and every documented way to replace one by hand would have stopped working.
With a copy wherever the key and the charter are, losing the data and the anchor revives nothing. What remains is what held for installed charters: an old backup of that folder, with no anchor.

**Which keys are in use is asked, and not inferred.** A roll call of the old and the next key tells a dead machine from a live one, and a held key from a wrong `.pub`, for lone ends and members alike.

## Measurements

`bench/rekey corvane` re-keys 100 relays and rotates an endpoint's key under 40,000 messages a second, for 55 s. These are of a build without LTO, on a 32-core machine with a load average of 110 to 250 from other work.
The calls crossed loopback, where they meet outages but no delay. All 2,200,000 messages of each run were right, and every relay with an honest path took every change.

| seed | end | longest wait | the three changes: median | last relay |
|---|---|---|---|---|
| 46003 | sender | 331 ms | 2.3, 1.2, 1.1 s | 8.2, 3.0, 6.4 s |
| 46004 | receiver | 587 ms | 1.7, 0.9, 4.9 s | 3.5, 5.6, 11.1 s |
| 46004 | receiver | 486 ms | 1.7, 0.9, 4.2 s | 9.9, 9.2, 12.0 s |

A first run ended before its third change was confirmed, since the script was too slow. One on the kernel network says nothing: the rig was behind from its first second, and dropped most packets.
Its third `publish` failed for want of the receiver's confirmation.

Without any change, 20 s of seed 46004 had a longest wait of 212 ms. Its largest honest relay took 21 MiB, against 24 to 26 in those runs of 55 s. How much of that difference is the log's was not traced.

On `needle`, whose one path has ten relays, the receiver's confirmation took 11 s, since a node waits half a second between calls to one neighbour. The script's own limit of 10 s ended a first run there.
A second used 89% of the path's capacity through the re-keying and the sender's change of key. In its drain, 6 s after the last change, nothing was saved for 3 s. That was not traced.

An idle relay took 0.02 to 0.03% of a core. A flood of 3,300 forged or stalled calls a second from its neighbours' own address took a third of a core on the gossip's thread, a tenth on the mesh's, and 5 MB. A change still reached all in 1.5 s.

Simulated, by `crates/mesh/tests/gossip`, with each link down for 2 s in every 4 to 8:

| | |
|---|---|
| new keys for all 602, with 400 relays that stall or plead to have nothing | 2.7 s to the last honest one, 4.4 s until the sender knows, 760 KB sent by each |
| relays that then come back on empty disks | 7.6 s |
| a crowd that lets no call last for a round trip | 4.8 s for 90 KB |
| two relays in a row, each with 400 neighbours that stall | 20 s |

**The ladder.** Each new key or link used to drop the guarantee layer's state. With one change a second elsewhere, a lone path among scapegoats then got 12% of its capacity, and under 1% among withholders. With the links keeping their numbers, and the strikes kept, it gets 69% from both.
Clearing just the re-keyed relay's strikes was not tried: a batch of new keys would hand the gang all of them back.

**Again with reports in the replies** (seed 70461, the sender, 16 cores of a machine with a load average of 300): the longest wait was 610 ms, and all 2,200,000 messages were right. The three changes took 2.1, 0.5 and 1.0 s at the median, and 9.2, 8.3 and 10.1 s to the last relay.

## Two bounds that came later

**The rate of calls.** An allowance for each address alone would let an attacker starve an honest neighbour behind the same address. So calls beyond it share 1,000 a second, under a third of the flood above.
Such a neighbour loses its calls in proportion to the flood, which is the limit's price. Under 3,300 stalled calls a second, a change was confirmed in 1.0 s if they came from another address, and in 2.5 s if from the neighbours' own (one run each).
The mesh's thread still accepts a call before the limit sees it. The CPU that the limit saves was not measured.

**A relay's memory.** Blocks beyond the first MiB lie in nameless files, and are checked by their hash when read. A change is decoded twice: once for the relay's links, and once for just those nodes.
Taking, storing, loading, applying and serving a log of 14.8 MB then peaks at 2.6 MB of heap. Mapping the stored file was the other option, but it needs unsafe code, and a change that is not yet whole has no file.

## Wrong guesses

- **A healed relay inherited its thief's debt.** One that had pleaded for copies while corrupt got the log at 1 KiB/s, and took over 30 s. Nothing tells it from one that still lies, except a new key, which now clears the debt. Without one it is still slow.
- **A call that made progress earned another.** Neighbours that feigned progress then kept an idle relay calling. One that takes news now asks for more by its own call.
- **`undo` looked for keys on the list of retired ones.** An edit of the roster withdraws a key without that, so it came back unasked.
- **Publishing a file again counted the replies to the last roll call,** which the mesh still held. Following the guide showed all nodes confirming in no time.
