# Shedding floods

**The problem.** A relay pays for wake-ups and hardly for bytes. Six flooders among 200 relays cost their victims two thirds of what they spent themselves.

| Option | Outcome |
|---|---|
| A socket filter for callers that ping too often | The first patch. It left out other frames, TCP and IPv6. |
| Close the connection | By reading, the flooder's dials then wake its victim as often. We do it only to our own dials. |
| Charge the name or the address for all that comes | A thief, or a forged source, could have an honest neighbour shed. |
| Shed links that are in use too | A thief who delivers each packet first leaves the true neighbour only copies, which look like a flood. |
| **One budget of decrypted frames for each cookie, on links that are not in use** | Our own frames invite their answers. An overdrawn call is muted for 4 s: TCP by `epoll`, and UDP by a filter on the address that its handshake has proved. |
| **Naps of 2 ms for what has no sender** | A node with no link in use takes junk in batches, and turns nobody away. |

Development builds on three shared cores, in percent of a core. The first row is the budget's gain and the others are the naps'.

| | before | now |
|---|---|---|
| The victims of six flooders among 200 relays | 7.3, 7.0 | 4.3, 3.8 |
| One relay under 10,000 junk datagrams a second | 10.0 | 2.8 |
| One relay under 2,000 junk calls over TCP a second | 9.1 | 4.7 |

**The aim of 3% was missed.** The victims still wake 230 to 300 times a second, from about 600. We did not trace the rest. Each term ends with the flooder's backlog being read, so a term
that grows is the next thing to try. A flooder is not shed while its link is in use, or while it keeps to the pace of honest pings. Handshakes cost what they did, apart from their wake-ups.

**A wrong guess.** We took an honest pace of frames to be one figure. Junk reports come back on the victim's own dial at under 40 a second, far below honest pings. So that direction allows
only 10 a second beyond those that were invited.

## Stale state in a NAT

Dials from one port kept alive a NAT's decision from before a port was forwarded. Pausing them for its timeout would slow every link's return, and a socket for each dial could use up the
descriptors. So without TCP, from the eighth silent dial on, one in four leaves from a spare port that all dials share for 10 s. A first test passed without that: a relay's own datagram can open a NAT that keeps its port.

## At the full rate

c8e918b0 and then 06839f46, in turn on an otherwise idle virtual machine of 32 cores, without LTO. The second also has all the fixes of format 6. No run had a violation.

    bench/audit --seed SEED 'field --attack flood --seconds 15' 'field --seconds 20'

| p99, ms | 51201 | 51202 | 51203 |
|---|---|---|---|
| `field --attack flood` | 388, 184 | 123, 110 | 355, 160 |
| `field` | 84.1, 88.4 | 76.1, 76.9 | 94.8, 76.1 |

**The aim of 120 ms among flooders is missed** on two seeds. Both builds take 23 to 23.5 cores there, the flooders' included.

## What the victims still did

Each turn of the honest relays was counted by its cause, in one real run of `field --attack flood` before and one after, on 16 cores of a crowded machine.

| Cause | Before | After | Change |
|---|---|---|---|
| Timers of QUIC | 6,700 turns a second. Those that only sent took 0.3 cores | 2,600 | A victim repeated its pongs to a caller whose acknowledgements it had the kernel drop. A shed session now stands still |
| Bursts of pings | 3,700 | 3,950 | None. They come on links that are in use, or at the end of a term |
| Handshakes | 630 | 660 | None here, since these flooders call seldom. One that repeats first packets now gets under 3 handshakes a second in place of 20, by a unit test |

The honest relays took 4.3 and then 4.1 cores, of which the stream is about a third, and the flooders 6.5 to 7. The p99 was 231 and 158 ms, but the second run also has [cut-through](cut-through.md) and a changed router.
**So a flood still costs its victims about half of what it costs its senders, and 120 ms is not shown.**
A term that grows was rejected: a relay that is healed over the same connection would be shut out for as long.
