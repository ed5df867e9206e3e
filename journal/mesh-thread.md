# Halving the mesh thread, and 400,000 a second

**In short.** One thread at the sender planned routes, encrypted, signed and ran the connections, and it limited the top
rate. A profile showed that the connections were the largest part, and not planning or encryption as I had thought.
Moving them to another thread, with four smaller changes, halved its load. The stream then held 400,000 messages a
second, though with too little margin for a short wait.

`corvane` is the main attack, and `ceiling` offers 400,000 messages a second with no faults. A *lane* is a route that
the stream depends on, a *scout* a spare copy that tries another, and a *flight* the sender's memory of a packet under
way. To *seal* is to encrypt. [The glossary](glossary.md) has the other terms.

## The problem

On slow machines the sender's mesh thread was at 100% under attack, and `ceiling` saved 305,000 to 335,000 a second.
[Two](overload.md) [earlier](many-machines.md) entries blamed planning and sealing, and proposed threads for both.
`perf` on `corvane`, on a busy Xeon, said otherwise:

| share of the thread | | what was done |
|---|---|---|
| TLS and the kernel | about 35% | A thread of its own, for good |
| verifying the first hop's signature for each packet | 13% | Dropped. The connection shows who spoke, and nobody asks for an origin's books |
| planning | 11% | Links packed for Dijkstra's algorithm, two thirds of whose time went to fetching them |
| walking all flights for deadlines and arrivals | 8% | They are filed by state. Most are lost ones, kept for 3 s |
| the stream: receipts, answers and its lock | 7% | Handed to the thread that kept its timer |
| signing and sealing | 11% | Left |

The thread went from 66% of a core to 33%. The threads that took over use 29% and 5%, so in all nothing was saved:
waking them costs what the checks did. I had refused a thread for the connections before, for its two wake-ups at each
end. They do not show in `corvane`'s p99, which was 50.5 to 51 ms in three runs against 51.5 to 53.1 on other seeds.

Two threads can take each other's pauses for silence in the mesh. So a timeout waits until the connections have been
looked at within 2 ms.

## Planning in a vast mesh

A mesh is *vast* if the sender plans with [only a part of it](valley.md), the *valley*. There planning was half of the
work, and scouts most of that: each took two trees of shortest paths and a pass over all links.

| option | outcome |
|---|---|
| Plan on another thread | Not built. Every plan would need a copy of all that is believed about relays and links, and the valley moves under it |
| Rank relays by their best route, and stop the search for a link worth trying at the first that cannot win | Kept. It finds the same link |
| Give up a drawn way once it is dearer than those that will be used | Kept |
| Let scouts share their trees for 20 ms, unless their route has had bad news | Kept for vast meshes only. At 600 relays it saved little, and p99 was 42.4 ms against 41.2 on `corvane`, and 55.6 against 51.9 on `hunter` |

Simulated at 2a2f9b6 and 038baa6, as geometric means. The simulator has one thread and no TLS, so it shows only the work
that was avoided.

| | runs | the sender's µs for a packet | p99, ms | p99.9, ms |
|---|---|---|---|---|
| `corvane` | 12 | 281 to 215 | 41.2 to 41.6 | 49 to 54 |
| `hunter` | 12 | 298 to 223 | 51.9 to 51.4 | 76 to 89 |
| 2,000 relays | 8 and 6 | 456 to 274 | 52 to 49 | 71 to 78 |
| 20,000 relays | 8 and 6 | 558 to 317 | 97 to 90, but from 65 to 144 | 134 to 132 |

I suspected that the unchecked signatures had lengthened the tail, by sparing a forger next to the sender. Eight pairs
of runs seemed to agree, 42.9 ms against 41.3, and I built spot checks. Twelve more gave 40.9 with every check, 41.1
with spot checks and 40.7 with none, and p99.9 of 47, 49 and 48. So there are none.

## `ceiling`

On a 32-core AMD EPYC virtual machine, 7 to 15 s a run, with a trace of the port and of each thread's CPU. With the
above, the stream held 400,000 a second at once. But its first second leaves a backlog of some 140,000 messages, and p99
depends on whether that is gone when the audit's warm-up ends. So what counts is the margin.

| change | measured |
|---|---|
| Data is no longer joined into one buffer between the two layers, and packets are decrypted in place | the receiver's mesh thread: 85% of a core to 71-77% |
| Each 100 MB/s gets another lane, and the least loaded goes first | p99 63, 83 and 115 ms. Without it 248, and with 60 MB/s 150. An earlier pair gave 83 against 381 |
| Such a stream gets fewer copies, and fewer scouts | not timed alone. One or two late packets had doubled the traffic, and with it the lateness |
| From 200 MB/s on, a resend waits 120 ms and gets no extra copies | resends behind a backlog: up to 100 in 0.7 s, to none. The effect on p99 was lost in the noise |
| The lab's disk remembers where it wrote zeros | reading them back was a quarter of each commit thread. This was the rig's cost |

One relay is one thread, and cannot carry 400 MB/s. Without those added lanes the router finds that out from queues,
spreads the stream, forgets, and goes back to one lane.

**Sealing on a further thread was built, and removed.** The port offered full packets ahead of need, and sealed whatever
was not ready itself. Its thread fell from 82% to 68%, and the stream got slower. The sender now outran the receiver,
whose queue made every last link look narrow and every packet late. In two pairs at an offered 650,000, it saved 478,000
and 423,000 with that thread, and 522,000 and 446,000 without. A sender that is the slowest stage paces itself for
nothing.

Also tried: Ed25519 from `ring` signs in 26 µs against 18, and verifies in 45 against 51. Higher thresholds in glibc's
allocator showed nothing, on a contended host.

## The first run on a fresh machine

It was the worst of each set, at 353,000 to 408,000 a second, with half of the commit threads' time in the kernel's copy
into pages never touched before. Finished log files were meant to leave the page cache
([fixed-costs.md](fixed-costs.md)), yet it grew by 250 MB/s. Tracing showed a lagging reader bringing half of that back,
for good. And two files that filled up together were closed newest first, so the older was never let go. Both are
mended. The cache now stays flat, and two first runs saved 441,000 and 445,000 a second while they caught up. Their p99
was still 551 and 701 ms.

## What is left

The margin is 10 to 25%, and three runs in four still have part of their first second's backlog after the warm-up. The
sender's mesh thread is then at 85 to 90%, the receiver's at 75%, and the threads for connections and clients at 60 to
75%, so no one change would buy much. The slow runs also have more crossings without more resends, 7.4 to 7.8 against
6.5. My reading is that the receiver's queue makes links look narrow, and lanes move to longer routes that take more of
the machine's CPU. I did not test that.
