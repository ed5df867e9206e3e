# Making the attacks hurt

**In short.** The corrupt relays of the tests have to do real harm, or the results mean nothing. Each kind was therefore
checked where nothing can route round it, and against bugs planted in the product. That showed four flaws in the
attackers. Four more kinds were then written against our own design. [attack.rs](../testing/faults/src/attack.rs)
describes every kind.

A *lane* is a route that the stream depends on, and a *scout* a spare copy that tries another. A *life* is one run of a
relay's process, with books of its own. [The glossary](glossary.md) has the other terms.

## The problem

A defence measured against a feeble attacker proves nothing, and it is easy to write one by accident.

## Shape

A corrupt relay is the product's relay with a tactic around it. A separate hostile relay would have had to repeat links,
custody and sliding, and would fall behind each change of the protocol. A tactic has three hooks: what the relay gets to
see, what becomes of a packet that it has signed for, and what goes out.

When the adversary lets a relay go, which is called healing it, it begins a new life on the same connections. Keeping
the old one would leave an honest relay with doctored books. The price is that a healed relay escapes a conviction that
was still being gathered.

The descriptions of two attacks could be read in more than one way, and we took the more harmful:

- A sinkhole, which lures traffic and drops it, still passes on the sender's searching floods if they bear no payload,
  because the ways that those took tell the endpoints where to look.
- A throttle, which carries only a trickle, refuses at once and then claims room again, instead of answering slowly, so
  its links never look slow. This one stopped the stream altogether on three of five layouts when it was first tried.

## Attackers that turned out feeble

Each kind was put on a chain of three relays, where nothing can route round it, and then bugs were planted in the
product to see whether the attacks would expose them.

| first version | how it showed | now |
|---|---|---|
| The framer called the link to its victim down. | The victim was blamed for 0 packets, and the framer for 61: a dead link excuses the relay behind it. | It says nothing of the link, and gags the victim's reports. |
| Nobody lied to the relay that gives it a packet. | By reading, while choosing bugs to plant. | The framer misstates the link's tally, and the forger returns false signatures. |
| The forger invented a life for each false statement. | With the signature check taken out of the verifier, 0 of 24 seeds failed: nothing contradicted the lies. | It lies about lives and numbers that it has overheard. 17 of 60 seeds fail. |
| Tampering could hit the header's count of payload bytes, which the rig believed. | The share of traffic that is not payload came out as -4%. | The count is taken before the tactic runs. |

## Attacks on the finished design

Four more kinds were written after reading the routing. The figures are the p99 wait in ms, in the simulator, for 14 s
of one seed with 400 of 600 relays of that kind and all links flapping. Between the two columns the routing was changed.

| kind | what it goes for | at 7405362 | at def857e |
|---|---|---|---|
| `turncoat` | Scouts vouch for a relay by a few packets. It carries those, and swallows a lane. | 495 | 175 |
| `smear` | Reports are believed. It calls its honest neighbours congested. | 148 | 59 |
| `volley` | Copies should fail independently. It picks by the body's hash, which all copies share. | 108 | 122 |
| `dawdle` | Late but moving is nobody's fault. It adds 10 ms, and only under load. | 79 | 78 |

One seed is noisy: plain sinkholes gave 50 at e06845f and 115 at def857e.

The defences were then reworked ([bad-luck.md](bad-luck.md)). Simulated with
[cheap signatures](README.md#how-to-read-the-figures), 30 s, seeds 31 / 32:

| kind | at f31f4ad | at d6eb24c |
|---|---|---|
| `turncoat` | 366 / 1439 | 66 / 62 |
| `volley` | 151 / 131 | 95 / 105 |
| `dawdle` | 119 / 105 | 73 / 81 |
| `smear` | 69 / 92 | 117 / 114 |

`smear` got worse. The sender now leans more on what relays report about their links, and the attack was taught to
falsify the new fields too.
