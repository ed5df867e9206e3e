# QUIC first, and TCP where it is better

**In short.** Links used to start on TCP and move to QUIC once they had lost packets. On `field` routes move so often that most links never got that far.
Now a link starts on QUIC, whose packets, parity, window and pace are ours. TCP stays for two kinds of link: where UDP is blocked or throttled, and where
the MTU is so large that TCP has none of its faults. This overtakes [lossy-links.md](lossy-links.md) and [weight-of-a-loss.md](weight-of-a-loss.md).

**Since then.** The rule for large MTUs is gone, since [QUIC became cheaper](cheap-outages.md) and [matched TCP there](new-path-on-machines.md). The window has [a brake](brake.md).

## The decision

Real processes at f484cd30, with the code across paths. Cells are the median / p99 in ms, and then the cores or the seconds of CPU. Each is one run.

| | QUIC | TCP |
|---|---|---|
| `field`, one quiet machine | **70 / 117**; 18.1 cores | 123 / 318; 15 |
| the same on the kernel network | 68 / 99; 18 | |
| `corvane` on 23 machines, MTU 60,000 | about 125 / 400; on another seed 75 / 230; 403 s | **88 / 281**; 287 s |
| the same, with the sender capped | 332 / 1,136; 424 s; on another seed 106 / 466 | **97 / 314**; 288 s |

I had meant to keep TCP only as a fallback. But its faults all come from a window that counts segments. With segments of 60 KB it starts at 600 KB and shrugs off 0.1% loss,
and the kernel acknowledges without waking anybody. So TCP comes first where ten segments hold the largest frame, until it proves to have smaller ones or resends 1%.
**That rule was written after those runs.** It picks the transport of each bold cell.
The kernel network does not confirm it: on a crowded machine, `field` at an MTU of 60,000 gave 96 / 175 over QUIC, and 87 / 160 and 123 / 282 over TCP.

## The best TCP

42d95cc1 has what a process can set without privileges. It cannot set the first window, nor turn off slow start after idling. These are `field` at 20,000 a second on the kernel network,
with the old router, one run each on a very busy machine.

| | saved a second | p99, ms |
|---|---|---|
| CUBIC | 14,300 | 3,110 |
| BBR | 14,600 | 4,639 |
| a timer of 40 ms, and 100 KB of padding on each new connection | 7,000 | 10,120 |
| all three | none | |
| QUIC | 20,000 | 306 |

Padding warms hundreds of links a second that never carry a packet, and took a third of all bytes. The short timer was not tried alone. None was kept.

## The best QUIC

quinn does the handshake, the acknowledgements and the resends. Its window and pacer count in packets of the declared MTU, which was the cause of [the overrun of narrow lines](bugs/g8-quic-overruns-a-line.md).
So it is handed one packet's data at a time, and all else happens round it.

- **Packets** have up to 60 KB, or a sixteenth of the window. They are cut into datagrams of the probed MTU.
- **Parity** is whatever costs least, if a lost packet costs a window's worth of bytes. The reader reports what it has mended, so the loss stays visible. One check is a plain sum.
  More come from reed-solomon-simd: 10 µs to encode 41 pieces, 257 to decode, and once 12 ms and 8 MiB for its tables. Its engine without tables took 91 and 805 µs.
- **The window** starts at 1 MiB. Only loss beyond the link's usual cuts it.

Simulated shares of a path of four relays whose lines queue 50 ms, from 30 to 90 s, on one to three seeds with `--links quic`. Each row adds to the one before, but for those that were dropped.

| | 1 Mbit/s | 2 | 4 | 4, and 5% loss | 25, with 30 ms of jitter and 1% loss |
|---|---|---|---|---|---|
| before | 1% | 5% | 9% | 9% | 15% |
| before, by default | 9% | 10% | 12% | 9% | 17% |
| the quick model, which has no window and so bounds what the mesh can do | 51% | 55% | 59% | 45% | 12% |
| own packets, window and pace | 23% | 19% | 40% | 34% | 13% |
| any wait counts as a queue while half the window is in use | 42-45% | 45-53% | 51-64% | 35-36% | 6% |
| dropped: a queue must exceed four times the jitter | 12-14% | 17-19% | 29-42% | 27-29% | 18% |
| dropped: CUBIC's growth without Reno's | 39-47% | 47-57% | 50-60% | 25-26% | 3-5% |
| loss is usual if the round trip is below its usual peak | 24-30% | 46-54% | 56-63% | 36-40% | 10-16% |
| all that follows, by default and with the new router | 28-35% | 36-53% | 53-57% | 40-44% | 8-11%, with the old router |

The transport alone fills 93 to 96% of such lines. The rest is lost in the mesh, which takes each resend for a fault of the link.

What else each change gained by itself:

| change | case | before | after |
|---|---|---|---|
| no loss is learnt near the window of the last cut | 100 Mbit/s with a queue of 5 ms, transport alone | 31% | 44% |
| slow growth near that window | the same | 44% | 63% |
| packets and bursts of half the size | the same | 63% | 80% |
| parity is not paced, and lossy links get larger packets | 4 Mbit/s with 5% loss | 36% | 44-47% |
| a frame of 1,500 bytes or more shares no packet | 200 relays in a row at 1 Mbit/s | 1%, gaps of 80 s | first message after 20 s, then three quarters of the path between gaps of up to 28 s |
| dials back off steeply on a link that may be narrow | 32 kbit/s | nothing | 49-54%, gaps of 40-45 s |

**Fairness.** `bench/fairness`, one run on a busy machine, in Mbit/s for the stream and then for CUBIC. At 10 Mbit/s it gave 4.0 and 5.0 with a round trip of 10 ms, and 4.5 and 4.3 with 40.
At 100 it gave 11.5 and 78.7, and 12.1 and 76.1. There the router yields first: over TCP the stream got 6.0 and 6.5. So the window's own fairness is shown only at 10 Mbit/s.

**A silent MTU of 576** took 4 to 44 s, and now takes 4.1 to 5.6 in eleven runs. A connection that ends without proving anything no longer starts the count of stalls again, either end's close counts, and two stalls are enough.

## CPU

A hop of 41 MB/s needs about 0.05 cores: 0.016 for AES both ways, 0.012 for the kernel with offload, and 0.02 for four copies. On a chain a whole relay took 0.20 cores over QUIC at an MTU of 1,500, and 0.19 over TCP at 60,000 (one run each, on busy cores).
**On `field` the links are far from that.** Its profile is flat: a relay spends a third in system calls, 15% in this crate, 10% in quinn, about a tenth in handshakes and 3% in AES.
The cost is the count. In its first 5 s the simulated mesh has 60,000 turns, 53,000 packets and 1,150 handshakes a second, each with cold caches. A quarter of those packets are QUIC's own.

- Kept, and too small to measure alone: fewer readings of the thread's clock (2% of a relay before), no look-ups for bounds that are not near (1.3%), and no wakes by stale alarms.
- Dropped: acknowledgements of short frames that wait for the next ping (8262f351). It saved a tenth of the turns and no packets, and cost narrow lines a quarter of their rate.
- Not tried: AES from aws-lc, which could save half of 3 to 7%. And handshakes without signatures, which would be our own cryptography.

## Wrong guesses

- That pacing would get any resend through. quinn joins what it resends into packets of 60 KB, which never cross a line that queues 12. Slowing those down took ten seconds.
  Now a connection that has overshot so far is ended, and the next starts with its window.
- That quinn arms a timer for every acknowledgement that it owes. It arms none for an urgent one, so putting those off stopped the link.
- That any trial of TCP is harmless. QUIC's short-lived connections on a link that loses a fifth had left no rate to beat, so TCP won with 1%. They now count.
