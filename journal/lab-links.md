# Faulty links for 600 real processes

**In short.** The lab has to delay, narrow and cut the links between real processes, precisely, silently and without
root. Each write gets a stamp of its time, and the reading process holds it back until it is due. A write is then late
by about 30 µs. [lab.md](../testing/lab/README.md#how-it-works) describes the whole.

**Since then.** Sleeping through arrivals, which is taken out below, [came back](fixed-costs.md#what-was-kept) when the
mesh's CPU was over its limit.

## The problem

Every reference workload puts 2 to 5 ms on each link, and the figure that matters is a wait of a few tens of
milliseconds over a dozen hops. An emulation that is 0.2 ms late on each hop would add a tenth to it. Faults also have
to be silent, and loopback is anything but: a dial succeeds at once, and a dead peer resets its connections in
microseconds, whatever state the link is supposed to be in.

## Options

Only the last was built. The others fell to argument, not to measurement.

- **Network namespaces and netem.** Real TCP, but it needs root, which the demo must not, and the dense mesh would need
  179,700 shaped links.
- **A proxy on each link.** Two more socket crossings for each frame, and it hides which process wrote what.
- **Hold the bytes at the writer.** No change to what is on the socket. But the lateness is the writer's timer plus
  loopback plus the reader's wake-up, a paused writer freezes what should be under way, and the reset that follows a
  kill still crosses a link that is down. So the reader needs logic of its own anyway.
- **Stamp at the writer, hold at the reader.** Loopback's time disappears inside the delay, and closes and resets pass
  through the same queue as data. It needs a shared clock, and 12 bytes for each write.

## Measured

4,000 writes, 0.7 ms apart, between two threads, with most cores idle (`how_late_a_delayed_write_arrives`):

| write | delay | late at p50 | at p99 |
|---|---|---|---|
| 100 B | none | 50 µs | 144 µs |
| 100 B | 3 ms | 27 µs | 91 µs |
| 32 KiB | none | 54 µs | 150 µs |
| 32 KiB | 3 ms | 29 µs | 105 µs |

A delayed write is less late than an undelayed one, since only the timer's wake-up is left.

Faults reach the nodes through shared memory, so nothing waits for an answer from a node that may be paused. On a busy
32-core machine:

| mesh | up | `flap` all | 500 `corrupt` events | all gone after a signal |
|---|---|---|---|---|
| 600 relays, 9,297 links | 0.23 s | 40 ms | 43 ms | 0.08 s |
| 600 relays, 179,764 links | 0.56 s | 70 ms | 325 ms | 0.08 s |
| 5,000 relays, about 80,000 links | 4.9 s | 351 ms | 20 ms | 0.49 s |

## What failed: sleeping through arrivals

Each frame wakes its reader twice, and a profile of all nodes under attack put 19% of their time in two kernel functions
that switch and wake tasks. A relay whose next alarm is nearer than its shortest link delay cannot miss anything by
sleeping until then without watching its sockets. I expected that to save about a tenth of the mesh's CPU.

Six seconds at 40,000 messages a second, run alternately while other work shared the machine:

| workload | CPU s, before | after | thousands of context switches, before | after |
|---|---|---|---|---|
| calm | 22, 27, 28, 28 | 26, 26, 27, 28 | 349, 501, 497, 485 | 448, 464, 440, 445 |
| under attack | 57, 55, 52 | 50, 53, 48 | 673, 646, 692 | 579, 604, 595 |

The first calm run was starved of CPU (p50 39 ms against 29). So it saves 8% under attack and next to nothing when calm,
with no gain in waits that the noise let me see. For that it needed a second way of sleeping, a special case for
endpoints and another for pauses. I took it out.

## A wrong guess about memory

Honest relays reached 20 MiB in a run with endpoint crashes, and I suspected the bytes that the wire holds for
connections that are stuck in an outage. Counted in bursts after a paused receiver, they peaked at 1.1 and 1.4 MiB on
any relay, and at 0.6 MiB with a quarter of the allowance, while the relays' peaks stayed between 16 and 19 MiB. The
allowance stayed. Of a lab relay's resident memory, about 7.5 MiB is program text and libraries that all nodes share.
