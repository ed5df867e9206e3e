# Records with no allowance

**In short.** A relay can be asked for its *record*: signed books of what it took and where that went. Books that do not
balance are evidence against it. The packets that it still holds would be a place to hide losses, so a relay signs its
record only while it holds nothing.

A *tally* is a count of packets with a digest of their ids, and a *custody* statement is a relay's signature for a
packet that it has taken. [protocol.md](../crates/mesh/README.md#accounts) has the formats and the rules.

**Since then.** The pause that a request can cause has been bounded, since hostile neighbours could keep a relay shut
with it (deee03a). Custody is now [signed for several packets, and checked late](shared-signatures.md).

**Problem.** A record has to convict a relay that dropped one packet, and never an honest one. The hard part is the
packets that a relay holds while it signs. Any allowance for them is a place to hide drops: with room for 256 packets, a
dropper that is routed around after its first loss would never be convicted.

**Options.** Weighed on paper.

| option | against it |
|---|---|
| A fixed allowance | As above. |
| A `held` tally, and a rule that no packet is held across several records | A further kind of evidence, from two records. And while `held` counts any packet, its digest can be made up. |
| Accounting periods, closed by the sender | Tallies for each link and open period, and custody statements that sign all of them. |
| Sign a record only while nothing is held | A busy relay may never answer. |

**Choice.** The last. Suspects are routed around first, so they run empty by themselves.

**Wrong guess.** I expected a busy suspect not to matter. The simulator showed a dropper on the only path staying
unconvicted, since its buffer is never empty at 500 packets a second. A relay that is asked twice now announces no room
until it has drained, which takes one link round trip.

**Never add a neighbour's numbers.** The first sketch booked the difference between a neighbour's signed tally and our
own as a surplus. A corrupt neighbour could then sign huge counts until the sum wrapped, and leave an honest relay with
a count of 0 and a digest that is not 0, which would convict it. Now a ledger adds only the packet itself, and the
neighbour's tally merely has to be at least the result. A property test lets neighbours sign anything.

**What it costs.** A signature and a check for each packet on each link, beside the check of the sender's. Ed25519 is
about half of the mesh's 8 cores on `corvane`. Checking custody lazily would save a third of that, but then a neighbour
could have an honest relay let go of a packet for a junk signature, and the honest relay would be blamed as the last
that had signed for it.

**What it does not buy.** A careful dropper books its drops as expired and is never convicted. Every attack that was
written after reading the code does that, unless its description forbids it. Speed comes only from routing round
suspects, which needs no proof.

## A record that came too early

With paced shards, a `cook` that understates its intake was no longer convicted. I suspected the rules of evidence, and they were sound.
A trace showed a record with serial 1009 and an intake of 976, and just after it a statement with serial 995 and an intake of 991.
A record comes straight back, while a statement comes only once its giver has timed out. The auditor had dropped the record by then.
It now keeps the last 32, and compares each statement with them.

I also considered a new offence: an intake that grows by more than the serial. It would catch this cook without a second loss,
but it adds to what must never convict an honest relay, and a careful dropper needs no false books at all.
