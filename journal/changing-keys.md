# Changing keys and members under a running stream

**In short.** Keys and members must change without stopping the stream, although nodes get the news days apart and in
any order. So while an endpoint changes its key, both keys count everywhere and nobody tracks who has changed over. A
node takes up a new *charter*, its signed share of the topology, without a restart. And no date ever stops a node:
expiry only warns.

[operations.md](../docs/operations.md#changing-members) has the procedures, and [the glossary](glossary.md) the
terms.

Hundreds of relays belong to other people and are updated over days, in no order. An endpoint's key is used in five
places: link handshakes, packet signatures, the reports' MACs, the end-to-end encryption, and receipts. None of the
options below was built except the chosen one, so the comparison is by reasoning and only the result is measured.

## An endpoint's key

| option | why not |
|---|---|
| one key in each charter, replaced everywhere | a packet is checked by every relay on its way, so the stream stops until a whole path has the new one |
| charters say which of two keys to *use*, and accept both | three rounds of all sites, and the endpoint has to hold two secrets and try both |
| accept both, and use the one last heard | the receiver only answers, so the sender would learn of its change by a stall |
| **accept both, and address both** | chosen |

Signatures are tried against both keys. Where a speaker has to pick the *listener's* key, it serves both: the secret
that opens a call has a half for each, and the key that encrypts the data goes along wrapped for the second, in 32
bytes. Nobody keeps track of who has changed over, so a crash at any step needs no recovery, and both ends may rotate at
once. Relays get no overlap: the mesh does without one for a while, and the usual reason for a new key is that the old
must stop at once.

**My wrap was wrong.** Wrapping combines the data's key with a pad. I saw that the holder of the old key can work out
that pad, and made sure that this told it nothing of the key for the process's next run. I missed that the pad stayed
the same for as long as the process ran. So this holder could go on wrapping keys of its own, and forge acknowledgements
after it was retired. [The security review](security-review.md) found it. The pad now depends on the message.

## Reload in place, or start the routing afresh

The *port* is an endpoint's routing layer. A new one would forget which relays deliver, which under attack is its whole
defence, and would cost the stream a handshake. So the port keeps everything. Only when the topology changes, since
links are numbered, does it carry its beliefs over to the new numbers, drop what is in flight without blame, and send
that again.

All figures are from a 32-core machine at a load average of 80 to 170 from other work, so they show that the stream goes
on, and cannot resolve a cost of less than some tens of milliseconds. 600 relays as processes, 40,000 messages a second,
every message checked. The figure is the sender's own p99, in ms, for the worse of the second of the step and the next.

| calm, no link delay; both endpoints rotate | relays reloaded over 3 s | all at once in the last step |
|---|---|---|
| seconds without a step | 8 to 102 | 9 to 279 |
| new key announced | 18 | 28 |
| sender changes over | 80 | 73 |
| receiver changes over | 72 | 73 |
| old keys retired | 28 | 56 |

Both runs had one session throughout and no exclusion. Issuing 602 charters took 0.9 to 1.4 s, and `scree check` 12 ms.

| `corvane`, 400 corrupt; both endpoints reload | seed 7101 | seed 7102 |
|---|---|---|
| seconds without a step | 50 to 297 | 58 to 213 |
| renewal | 105 | 142 |
| a relay on a lane removed, twice | 137, 108 | 170, 210 |
| a relay picked at random removed | 80 | 133 |

A change of topology seems to cost the messages in flight one or two round trips, as the design says it should.

## What a clock may decide

An expiry that is enforced turns a forgotten date, or a spoofed time source, into an outage of all relays at once. It
would buy little: a key is withdrawn by a charter with a higher serial, and the sender alone decides who is on a map. So
a charter's expiry only warns, and certificates have none, which keeps receipts and evidence valid for ever. The price
is that a node which never gets the new charter believes in the old key for ever. Such a relay is no worse than a
corrupt one; such an endpoint is the operator's to prevent.

A relay has no disk on which to remember its serial, so `scree install` checks it against the charter in place. I first
left endpoints at that too, until the review pointed out that a restart then takes a replayed file. They now note the
serial in their data folder.

Clients' TLS certificates do expire, since other tools and authorities expect it, but only for new connections. A
producer stays connected for months and would find out at the worst moment, so the endpoint warns about connected
clients too.

A later reader asked whether an operator would not expect more than a warning. Two stricter rules were weighed, and
neither was built. Cutting an open connection when its certificate expires would stop commands on a date, with nobody
present, and `revoked` already cuts one on purpose. Refusing to *start* on an expired charter would turn the next power
cut into the outage. What an operator could wrongly expect is that expiry ends a relay's lease, so the guide now says
that it does not.

Mutual TLS is cheap: for 400,000 messages of 1 KB, the sender took 2.82 and 2.60 s of CPU without it, and 2.93 and 2.83
s with it.

## One key under two roots

A relay's signed books, its *record*, list its neighbours' certificates. The record is false if the root did not sign
them. So under any *other* root that certified the same key, an honest record would have convicted its relay. Records
now name their root. The statements that relays sign for each packet need not, since the rules that compare two of those
do not involve the root, which keeps 32 bytes off every hop.

## What went wrong in testing

One test linked a relay to the receiver and took away its other link in one charter, and updated the relay before the
sender. That left the sender no route that it knew of, and the test timed out. No design can use a link that the sender
has not been told of, so the guide now says to install what adds a path first, and the test does.
