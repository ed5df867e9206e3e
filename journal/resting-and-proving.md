# Proving a change, and resting without one

We tried to mend two costs of the membership calls by one greeting, `Hello` and `Welcome`, which earlier versions skip. Only the second mend was kept.

## A claim that holds each start for 20 s

An endpoint [waits at each start](asking-at-each-start.md) for a neighbour that says it has more of the log. One corrupt neighbour could say so every time.

| Option | Outcome (by reading) |
|---|---|
| The relay calls back at once, and gives up a dial that hangs | Anybody can ask in the endpoint's name, and so could end every dial on a slow link. |
| The endpoint signs its question, and the relay answers with the log | A restored endpoint's own key may have been retired too. |
| Anybody who asks is shown the last block | It names the endpoints' addresses. |
| The last block is shown to the endpoint's IP address in the charter | Built, and taken out again. A claim or a forged block cost 3 s in simulation, and relays of this version kept a thief out. |

**Why it was taken out.** A relay of 0.4.0 or 0.5.0 cannot prove, and a liar would pose as one, so it had 3 s to deliver. It can take 18 s if it has just called the absent endpoint in vain.
We thought that rare. An independent test on real processes then had a restored receiver save a withdrawn sender's message beside an honest relay of 0.5.0. A slow start is the lesser harm.
The proof becomes safe once the endpoint knows that no neighbour is that old, which the root would have to sign.

## An idle relay called somebody every 2 s

A first patch slowed the calls once three neighbours agreed, so three liars could keep a rolled-back relay stale for 23 minutes. Now no neighbour speaks for another.
A neighbour rests only if it has answered with the same log, and has promised to call all *its* neighbours after a start until each answers. Its turns pass unused, so everybody else
is called exactly as often as before. The retries of a starting relay are as quick as the old rota's ever were on a link that is down.

Endpoints never rest, and are not rested. Nor are earlier versions, or relays with over 64 neighbours, for which the promise would be dear among silent ones.
A settled relay no longer looks for its stored log every 10 s.

200 real relays with 15 to 39 neighbours, after one change, with the endpoints stopped. Development builds on three shared cores, one run each:

| | before | now |
|---|---|---|
| Idle, of a core | 3.44% | 0.28% |
| Wake-ups a second | 636 | 15 |
| CPU in the first 6 s | 2.7 s | 4.3 s |

**The cost.** A start calls up to 64 neighbours and not 8, and one that has never answered is called every 8 s. A relay that loses its log without a restart cannot keep the promise. So it
greets again when the clock is set, as after a resume from a snapshot. If the clock is not set, or an answer was forged on the line, it waits for up to 31 rounds and not one.
The watch on the clock was not tried with a real step.

## Holding the call instead

That cost was a hole: a withdrawn key could count for 31 rounds, where 0.5.0 took one. The rests and the watch on the clock are gone.

| Option | Outcome |
|---|---|
| Call as 0.5.0 did | Sound, at 3.4% of a core for 200 relays. |
| Rest only while idle, and only after a signed answer (by reading) | A thief still has a round at any time within the 31. And an idle, resumed relay can be the only way by which a withdrawal reaches a busy one. |
| **Keep the call open after a signed answer, with TCP keepalives** | Chosen. The bound is one round again, and no process wakes. |

A snapshot from before the signature lacks the held call, so the next probe ends it. The signature is needed beside the connection, since somebody on the line
could alter one answer of a true connection and then leave. A callee hangs up on held calls when it has news, so both sides look again, as in 0.5.0.
Behind a TCP proxy, which answers probes itself, the resumed relay's own probes find the calls that it had closed since.

It costs a relay two sockets for each neighbour, once the log has an entry. A resume was tested in the model of the calls, and not with a real snapshot.
