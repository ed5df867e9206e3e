# Attacking the guarantee layer

**In short.** No attack knew the layer's frames, so its first results proved nothing. Every kind now plays them, ten kinds
are aimed at it, and every simulation checks that it closes no link that fits. That showed several faults in the first
versions of the layer. [attack.rs](../testing/faults/src/attack.rs) describes each kind.

## Choices

- **Who fails a packet.** The first member that has the keys up to the chosen link writes the whole timeout, so the
  packet need not get that far. A link that leads from an honest relay to a member is blamed by silence.
- **Swallowing** under a timetable would blame the link into the gang, and there are few of those. So the aimed kinds that
  swallow choose a link, as `scapegoat` does. The general kinds stay as simple as their definitions.
- **A probe** is a packet of up to 1,474 bytes. The gang could also tell the larger ones of a new flow from full packets,
  but serving those would hand the stream real data. That was argued, and not measured.
- **Left out** of the models' kinds: `gate` is `leak` with a share of 0, and `fossil` is `withhold`. `hostage` needs to know which bytes a
  packet holds, and they are sealed. `inflate` only lies to the fast router, since no answer of this layer holds a time.
- **A link fits** a class if it and its ends were sound from 5 s before the packet left, since a connection may still be backing
  off after an outage, and if neither key was ever stolen. Its width counts less the transport's overhead, and its lines less
  their neighbours' floods. One whose round trip exceeds its allowance may be closed.

## What they found

Shares of the honest path's capacity in the second half of short runs, with the fast router off. One seed each. The layer
was being mended meanwhile, so the first figure is of whichever early version did worst.

| workload | gang | early | after the search and the windows were mended |
|---|---|---|---|
| `needle`, 100 s | `descend` | 4% | 91% |
| `needle`, 80 s | `garble` | nothing | 88% |
| `needle`, 50 and 60 s | `cut+scapegoat` | nothing | 88% |
| `needle`, 60 s | `lift+scapegoat+jam` | 32% | 71% |
| `wild lone --seed 9101`, 80 s | `jam+snipe` | nothing | 79% |
| the same, 150 and 140 s | `lag+jam+snipe` | nothing | 75%, after a warm-up of 64 s |

The early versions also closed the 200 Mbit/s bottleneck of `needle` at 142 Mbit/s under most kinds, and a link with 100 ms of jitter
with no attacker at all. No run of the last version closed a link.

## Mistakes in the attacks

- A relay waits for each answer to be confirmed, in order. A member that dropped or held answers thus choked its own link, and
  `withhold` for 100 ms lost packets. Members now confirm their own answers.
- `sluggard` first confirmed every 250 ms, and then out of order by a few nanoseconds of clock drift. Either stopped its link,
  which made it a second `silent`.
- Once a strike waited for the deadline, the true delivery undid the timeouts that `ghost` had forged. It now drops that delivery.
- `tarpit` asked for 650 ms of allowances, which one link could no longer reach when a strike became a factor of 3.
