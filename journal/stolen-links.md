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

## Squatters and the CPU

`corvane --stolen --attack squat` then had a p99 of 1,425 ms, where it had had 152. The links and the squatter had both changed. **Most of it is the one host running short of cores, and a part was a fault here.**
I read each thread's time on a core and in the run queue from `schedstat`, over 6 s of a 20 or 25 s run. Seed 22102, without link-time optimisation, on 32 cores that other work used a few of:

| | squatters' cores | relays' cores | relay threads waiting for a core | TCP calls and inquiries a second | p99, ms |
|---|---|---|---|---|---|
| old links, old squatter | 2.6 | 12.6 | 10 | | 125 |
| new links, squatters switched off | 0 | 7.0 | 0.1 | 350 | 46 |
| new links, new squatter | 9.7 | 14.9 | 69 | 22,500 | 1,303 |
| the same, squatters at `nice` 19 | 7.1 | 14.8 | 20 | 15,300 | 133 |
| only the guard longer, 30 s for 1 s | 7.4 | 12.1 | 52 | 26,000 | 1,121 |
| **now** | 7.4 | 12.5 | 47 | 27,900 | 891 |
| now, squatters at `nice` 19 | 5.5 | 12.1 | 15 | 22,900 | 88 |
| now, squatters on 10 cores and all else on 22 | 6.5 | 13.6 | 21 | 30,000 | 297 |

The 200 honest relays paid about 4% of a core each, and none used more than 12% in all. The sender's loop ran 23% of the time and waited for a core 50%, where it needs 48% when left alone.
The squatters start together and are silent for 30% of the time, so their peaks are higher than these means. Four to seven cores were idle on average even so, which I cannot fully explain.

**The fault.** A voucher shut other cookies out for one second, and a thief that conflicted with nobody was never asked about. Each handshake that it got bought a new allowance of 2,000 pings.
Now a name stays guarded until a minute after a thief last called, and the guard rises only when the *newest* call is disowned, so that a restart does not raise it. A second call within a second is inquired about,
and so is every unknown cookie while any name is guarded. So, while the true neighbour answers inquiries, a thief gets handshakes for the time of one inquiry and then none, or one a second if it is never noticed.
The longer guard alone saved as much CPU against this squatter, but left 20 handshakes a second to a thief that keeps one cookie and one call. I had expected either to bring the p99 back, and neither did.

What is left is 2 to 3% of a core for each honest relay, spent on turning away calls over both carriers and on inquiries: some 140 TCP connections a second. The profile is flat: wake-ups, sockets and cold caches.
Turning a TCP call away has no limit but 16 in each turn of the loop, as for any stranger. I did not refuse unknown cookies in all names, or inquire less often: either lets a thief put off honest calls for longer.

**A fair rig** gives the attacker cores of its own, as separate machines would. With link-time optimisation, seeds 23301 / 23302:

| squatters run | TCP calls and inquiries a second, thousands | p99, ms |
|---|---|---|
| like any thread, as the lab has it | 29 / 49 | 715 / 937 |
| at `nice` 19 | 27 / 31 | 55 / 94 |
| under `SCHED_IDLE` | 20 / 25 | 46 / 48 |
| not at all | 0.4 | 95, on the first seed |

A lower priority also slows the attack, so this is no proof. The other check was `corvane --still` cut down to 30 relays, 15 of them squatting, where nobody waits for a core and each honest relay gets as many calls.
Its p99 was 47 ms without squatters. With them it was 52 and 76 before the change, and 103, 54 and 47 after it. In the runs with 76 and 103 other work was on the host, and the hypervisor withheld 4 to 5 cores.
The full mesh has not been measured with its squatters on other hosts.

On plain `corvane` the added inquiries open up to 10% more TCP connections, and mostly under 5%. Six pairs of runs on a busy host had a p99 of 46 to 70 ms before and 49 to 687 after.
Three were above 77: in two no core was idle, and in the third seven were. It has not been repeated on a quiet one. `needle --stolen` under `sinkhole+squat` got 86% (120 s, seed 23310).
