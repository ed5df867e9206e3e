# Flat ground or shaped

**In short.** In the protocol as published, packets find the receiver by queue lengths alone. That took hundreds of
milliseconds, even with no attacker. So the sender signs a small map into each packet, which tilts the ground toward the
receiver. The published way, *flat ground*, remains as a setting for comparison.

## The problem

The rule called *slide* moves a packet to a neighbour of lower *height*. As published, a relay's height is the number of
packets that it holds, and nothing else. Packets find the receiver because it is always empty, and a slope builds up
behind it. That needs no knowledge of the mesh, which is its charm. But a slope is made of waiting packets, and the wait
is what matters most.

## Options

- **Flat.** A packet may take any link, and height is backlog. It stays selectable: `ground = "flat"` in an endpoint's
  config, or `--settings '{"ground":"flat"}'` in the simulator.
- **Shaped.** The sender signs a small map into each packet, which adds the distance still to go to each height.

## Measured

In the simulator, with no attacker, one seed each, and 100 messages of 1 KB a second for 2 or 3 seconds. Crossings are
how often a byte of payload crossed a link, including copies and *scouts*, which are spare copies that try out new
routes. A *rank* is one layer of a mesh, and a *flapping* link goes down and up every few seconds.

| mesh | links | flat: p50, p99 in ms | crossings | shaped: p50, p99 in ms | crossings |
|---|---|---|---|---|---|
| chain of 3 | calm | 16, 17 | 4.0 | 16, 17 | 5.4 |
| 40 in five ranks | calm | 203, 354 | 28 | 20, 21 | 8.7 |
| 40 in five ranks | flapping | 205, 436 | 29 | 30, 39 | 23 |
| 600 in five ranks | calm | 312, 699 | 50 | 26, 26 | 9.6 |
| 600 in five ranks | flapping | 423, 768 | 78 | 31, 36 | 22 |

At this load the buffers are empty, so flat ground has no slope at all and a packet walks at random. Since delivery is
in order, every message waits for the longest walk before it. The flat waits on 600 relays are if anything too low: 40%
of those in the figures were still unsaved when the run ended, and count only until then.

Heavy load would give flat ground its slope, and I have no valid measurement of that. Shaped ground at 40,000 a second
on 600 relays gave 25, 26 ms when calm and 30, 34 ms when flapping.

## The choice

Shaped. It is 7 to 14 times quicker at the median wherever there is a choice of way, and crosses fewer links even while
it sends three copies. Flat ground wins only on a chain, where it needs no scouts.

## What went wrong

The first comparison was unfair. Flat ground saved nothing at all in 4 s on 600 relays, and I nearly took that for the
answer. But it also needed over a second on a chain of three. Neighbours of equal height were ranked by name, so two
relays handed each packet back and forth. Ties are now broken by lot, with the way back last.
