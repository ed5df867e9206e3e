# A stolen key takes no link

**In short.** One connection served both directions of a link, and the newest call replaced it. So whoever had a relay's key had its links. Now each end dials
its own connection and sends packets only on that. A callee tells the true neighbour's call from a thief's by a cookie, for which the neighbour vouches at its address.
That costs a tenth more connections on `corvane`, half a MiB of a typical relay's memory, and nothing of the p99 beyond its spread between seeds.

## The problem

`thieves.rs` sends 100 MB through a chain of two relays. Thieves call from other ports with the nodes' keys, each for 50 ms at a time, and ping or send garbage.
Seconds for the transfer, on a machine with a load average of 40:

| thieves | before, TCP | before, QUIC | now, TCP | now, QUIC |
|---|---|---|---|---|
| none | 1.0 | 1.3 | 1.2 / 0.8 / 1.2 | 1.1 / 1.0 / 1.2 |
| one, with one relay's key | 67 / 82 | 33 / 30 | 1.1 / 0.9 / 1.2 | 1.2 / 1.1 / 1.4 |
| sixteen, with all four keys | nothing in 60 s | nothing in 60 s | 1.2 / 1.1 / 1.5 | 1.1 / 1.5 / 1.4 |

The single thief was sent 1,600 to 3,400 packets and pings before, and is now sent none. On `needle --stolen` under `sinkhole+squat` the audit measured
[nothing](gang.md) before, and now 84 and 85% (seeds 7201 and 7202) of the path, with a squatter that was rewritten for the new links.

## The callee's side

Sending only on what one has dialled protects the dialler. But its connection is a call at the other end, where the thief calls under the same name.
I built only the last of these; the others fell to the attack beside them.

| rule | why not |
|---|---|
| the newest call stays | the thief displaces the true one, as before |
| the oldest stays | the thief calls first, or after an outage |
| keep several, and drop the idlest | the thief fills them all, and pings. A new honest call is the idlest |
| prefer calls from the neighbour's address | NAT hides it, and on one host all have the same |
| prefer a call that has brought a new packet | the gang has new packets too, and the honest call has to get in before it can bring one |
| dial back for every call, before it is heard | two more round trips on each cold link and after each outage, and twice the handshakes |
| vouch inside a TLS connection that the callee dials | a thief with both keys uses up the handshakes at both ends, and neither can ask the other |
| the callee hands a secret to the neighbour's address | the neighbour gets secrets from the thief too, and cannot tell which to show |
| **the caller shows a cookie, and tells its hash to anybody who asks at its address** | |

It is XMPP's server dialback, made only on a conflict. The hash is public, so asking needs no handshake and no allowance. The cookie comes before the handshake, so
a thief is turned away before it costs one: of the many hundred calls in the last row above, 12 to 25 got a connection. In peace nobody asks, except about a call that an
outage or a restart left behind, and the new call is heard meanwhile.

A relay that is corrupt learns its neighbours' cookies, so they are renewed after 30 s. QUIC has only the 20 bytes of its first connection id for all this. The cookie
takes eight, and the pass shrank from twelve to six: guessing it now buys less than a stolen key.

I had expected the code to shrink, since calls no longer cross. The rule for that was a few lines. `peer.rs` grew, but TCP and QUIC now share one table of sockets where each had its own.

## What followed from it

- **Room.** By name, a thief's packets would take the true giver's share of the buffer. By connection, a corrupt giver would get a new share with each call.
  So a call is charged for itself and for earlier calls in its name.
- **Notes.** After an outage the call that brought a packet is gone, and notes used to take the next connection. They now go on all calls in that name, which are two at most.
- **Moving to QUIC.** Loss is seen by the reader, which used to dial. Now it has to ask the dialler, with a frame of its own.
- **A flood skipped its giver,** so a thief that brought each flood first could keep it from the true neighbour. Wide floods now go back too.

## Floods

First a flood could use a neighbour's call, three times in a row. On `calm`, always dialling made 6,110 connections against 6,058, so I took the rule out as not worth its lines.
That was wrong. The test of 600 relays on two cores then saved nothing in 12 s, as did two of five other seeds, with 18,500 connections each. A flood's answer travels against
the direction in which the flood dialled. With the rule back, those three found the path after 7.6, 2.3 and 2.7 s; with one connection for both ways they had needed 5.5, 2.4 and 2.2.

The test's own seed is the first of them, and was still too late. Where a flood meets itself both ends dial, and the old rule for crossed calls had dropped one of the two. So a dial
that only a flood wants is now withdrawn when the neighbour's call comes first. That saves only 70 to 190 connections on `calm`. The seed then took 6.8 s and passed, but it is close to its
limit, and its second flood still dials more than it did.

## What it costs

Simulated, 60 s, before and after, on seeds 7101 / 7102 / 7103:

| | p99, ms | link crossings | connections made, thousands |
|---|---|---|---|
| `corvane` | 38.0 / 39.4 / 43.4 | 19.2 / 19.2 / 19.4 | 17.0 / 16.8 / 16.7 |
| now | 37.6 / 39.3 / 43.0 | 19.2 / 19.2 / 19.3 | 18.9 / 18.6 / 18.6 |
| `calm` | 27.6 / 27.6 / 26.6 | 6.8 | 5.5 / 5.4 / 5.4 |
| now | the same | the same | 6.0 / 5.8 / 5.8 |
| `dense` | 19.4 / 18.5 / 19.2 | 8.4 / 8.0 / 7.8 | 26.9 / 36.0 / 38.3 |
| now | 18.9 / 20.3 / 19.5 | 8.2 / 8.3 / 7.5 | 28.1 / 36.9 / 39.8 |
| `needle` | 186 / 187 / 186 Mbit/s | 12.2 | 2.5 |
| now | the same | the same | 1% more |

A packet can no longer ride a connection that a flood dialled the other way, which is where I put the extra connections. On three more seeds `corvane` had a p99 of
42.9 / 37.4 / 45.0 ms for 42.0 / 40.0 / 43.4. One of the six had a p99.9 of 69 ms, as had two in earlier drafts, where none had more than 53 before. I did not find why.

Real `corvane` under the audit, 25 s, seed 7301, built without link-time optimisation. The machine was shared and far overloaded, so the waits show little:

| | p99, ms | largest relay, MiB | median relay, MiB |
|---|---|---|---|
| before | 166 / 79 / 201 / 790 / 568 | 14.6 / 14.7 / 14.7 / 15.1 / 15.1 | 11.1 to 11.2 |
| now | 250 / 135 / 49 / 839 / 707 / 1,303 | **16.0** / 14.5 / 14.9 / 15.7 / **16.5** / **17.4** | 11.5 to 11.7 |

So three starved runs passed the bound of 16 MiB, which none did before. The last of them ran beside the whole test suite. It has not been measured on a quiet machine.
