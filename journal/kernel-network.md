# The kernel's own TCP in the lab

A prototype that codes across paths over QUIC cut the p99 of `field` from 309-429 ms to 91-117 in the lab. On 23 real machines it collapsed, to a median of
3.2 s at 33,400 messages a second, while the same code over TCP had a p99 of 297 ms. The lab could not have shown that: its TCP is a model, and a datagram on
loopback costs next to nothing. A choice of transport needs a rig that shows both results.

## The design

| option | verdict |
|---|---|
| netem on veth pairs | This kernel has no netem. It has `tbf`, `htb` and nftables, which give a rate and loss, and no delay. |
| BPF that stamps departure times | It needs the `fq` queue, which is missing too. |
| A queue for each link in `tc` | 18,600 of them, and some 3,500 changes a second for the flaps. |
| **A TUN device for each node, and forwarders in user space** | Chosen. They read the boards and use the lab's `Link` and `Lines`, so every event works unchanged. |

`field` moves over half a million packets a second, and a system call for each would take all the cores. So the devices have segmentation offload. A forwarder reads up to 64 KiB
at once, draws the fate of each packet in it, and writes each unbroken run as one. Only link sockets are in the namespace, so clients still call loopback.

With `--machines` a forwarder stands for a rented machine's tunnel: it runs on that machine's cores, beside its nodes.

## Against theory

All figures are from a quiet 32-core AMD EPYC virtual machine. These are three runs of `bench/network`, in Mbit/s. A connect took its round trip and 0.2 to 0.5 ms.

| one-way delay, link | flows | measured | theory |
|---|---|---|---|
| 1 ms, 1,000 Mbit/s | CUBIC | 955.9 each time | 956.4 |
| 20 ms, 10 Mbit/s | CUBIC | 9.5 each time | 9.6 |
| 5 ms and 2 of jitter, 100 Mbit/s | CUBIC | 95.3, 95.4, 95.2 | 95.6 |
| 5 ms, 100 Mbit/s | two CUBIC | 52 + 44, 57 + 39, 42 + 53 | 95.6 together |
| 2.5 ms, 0.1% loss | Reno | 85, 95, 93 | 90 |
| 2.5 ms, 0.1% loss | CUBIC | 78, 88, 84 | 90, as Reno |
| 10 ms, 0.1% loss | Reno | 25, 34, 19 | 22 |
| 10 ms, 1% loss | Reno | 6.8, 7.6, 6.7 | 7.1 |

## The gain, where CPU is ample

The prototype is on this rig in 3094bc7a and afee9b41, whose `bench/compare` plays these runs through the audit. "Today" is that build with its switches off.
All have 600 relays and are offered 40,000 messages a second. No run broke a promise. Cells are the median / p99 in ms, for each seed.

| `field`, 16 s, seeds 10583, 20590, 27908 | kernel network | the model, same seeds | the model, earlier (p99) |
|---|---|---|---|
| today | 189 / 1,004; 207 / 680; 5,780 / 6,517* | | 309-591 |
| the code, on today's links | 74 / 277; 81 / 231; 83 / 185* | | 164-285 |
| the code over QUIC | **70 / 85; 77 / 106; 75 / 89** | 68 / 79; 77 / 129; 75 / 91 | 91-117 |

\* The host was contended, and the rig reported itself as the bottleneck, with 27% and 3% of packets late. In the other runs 0.15 to 0.74% were.

Eight forwarders took 61 to 70 s of CPU a run, or four cores, and dropped nothing. Leaving out the starred runs, the busiest took 0.66 to 0.80 of its core, so there is little room above this load.
Over QUIC the two rigs agree. Today's links look worse on real TCP than on its model, though those runs were not in turn.

## The collapse, where CPU is short

`corvane` with the delays and loss of the five real sites, and `--mtu 60000 --machines 20`. Each row has three seeds, of 20 s, or of 12 s in the first two.

| further options | today | the code over TCP | the code over QUIC | its thousands saved a second |
|---|---|---|---|---|
| none | | | 75 / 114; 65 / 82; 69 / 90 | 40, 40, 40 |
| `--packet-us 25` | 291 / 609; 494 / 937; 434 / 744 | 78 / 334; 80 / 218; 77 / 207 | medians of 32 to 36 s | 3, 5, 6 |
| `--no-offload` | | | medians of 12 to 19 s | 16, 20, 18 |
| `--steal-percent 17` | | | 1,514 / 2,650; 8,453 / 9,821; 96 / 268 | 49 (catching up), 20, 40 |
| `--steal-percent 17 --packet-us 7` | | | medians of 21 to 26 s | 9, 6, 9 |
| **`--steal-percent 17 --no-offload`** | 176 / 680; 268 / 622; 133 / 408 | 96 / 312; 201 / 814; 95 / 291 | medians of 26 to 27 s | 5, 14, 9 |
| **23 real machines** | 120 / 395; 110 / 591; 262 / 596; 152 / 363 | 94 / 297; 105 / 234 | medians of 3.2 and 7.8 s | 33, 28 |

**The first guess was wrong, and looked right.** It took the tunnel's CPU for the cause, at 25 µs a packet, from "a few hundred Mbit/s with about a core". That gave the real order
of the three designs. But [timers on the real machines](collapse-on-machines.md) then showed idle cores, stolen time and no offload, so the rig got those two as well.
The 17% is measured. The stall of 5 ms was fitted in the simulator, and nothing was fitted here.

With both, TCP's waits match the real ones but for one seed, and QUIC collapses. **The miss is that it collapses too far:** to 5,000-14,000 a second, against 28,000-33,000. And the lack of offload
suffices here, which it does not in the simulator. The likely reason, which was not tested, is that a relays' machine has one core here and four there, since 96 cores do not fit into 32.
So this setting is harsher on QUIC than the real machines, and should not settle the choice of transport alone.

## What went wrong

- The injector took half a minute to die, and the audit reported it as left behind. Closing a TUN file removes its device, which waits for the kernel's readers, 602 times
  in a row. Persistent devices go with their namespaces instead, in the background.
- Copying was expected to be the cost. It is a twentieth. At light load over two fifths go into sleeping and waking others, which is dear in a virtual machine.
- `field` on five busy cores never finished: two forwarders were 63 ms late on average. The rig said so, which is what its report is for.
