# Corrupt relays that act as a gang

**In short.** The kinds that are aimed at the router are written once, without frames, and an adapter plays them. What the gang knows lies
in shared words that the lab and the simulator use alike. On `needle` the first router saves nothing under `scapegoat`, `jam` or `squat`.

## The problem

Each corrupt relay acted alone, and in the lab it knew only its neighbours. A rough trial in the simulator showed that relays which agree on
where a packet is to seem lost stop the stream. The frames are about to be replaced, and the attacks have to outlive them.

## What a kind is after, and how it is played

[`strategy`](../testing/attack/src/strategy/mod.rs) takes a view of a packet: path, size, identity, whether it is a probe, and which links can be blamed.
It answers serve, swallow or fail on a link, with delays. The [adapter](../testing/attack/src/tactics/adapter.rs) alone knows offers and reports.
`volley`, `turncoat`, `dawdle` and `smear` moved there too. The strategy's tests use a fixed path and no router, so a better router leaves them true.

For joined kinds the first decides. Taken for the whole verdict, that would make `bait+jam` plain `bait`. So it holds for each part: `bait` says
whether a packet fails and has no wish for how, which leaves that to `jam`. `warp` and `choke` have no wish for whether.

## How the gang shares

| option | why not, or why |
|---|---|
| messages through the injector | a verdict has to reach the next member before the packet does, within 2 ms |
| each member computes the same verdict | enough for `leak` and `volley`, but not for a shared tenth of the rate, or a path's first packets |
| a map under a lock in shared memory | a relay can be paused or killed while it holds the lock |
| **atomic words: flags and a key for each node, and two tables of 65,536 notes** | 1 MiB, no lock, and the same code in the simulator. A note can be pushed out, and then a question is decided twice |

The gang has its own clock, since the relays' disagree. "The rate" is that of the widest honest path, up to the offered load. The lab's injector is not
told the load, and takes the main job's.

## The harm to the first router

Simulated `needle`, seconds 15 to 30, as a share of the honest path's 200 Mbit/s. Seeds 1 / 101. What the gang carries counts too, so the offered load is 164%.

| kind | share | kind | share |
|---|---|---|---|
| `scapegoat`, `jam`, `scapegoat+ghost` with all keys | 0 / 0% | `leak` | 164 / 22% |
| `withhold` | 1 / 1% | `blackout` | 67 / 59% |
| `groom` | 3 / 3% | `bait` | 96 / 87% |
| `nursery` | 6 / 5% | `choke` | 94 / 94% |
| `drip` | 17 / 16% | `garble` | 94 / 94%, after a gap of 12 s |
| `turncoat` | 20 / 16% | `warp+nursery`, seed 101 | 97% |
| `drip+jam`, seed 101 | 15% | `warp`, `sluggard` | 164 / 164% |
| `bait+jam` | 17 / 78% | | |

`warp` and `sluggard` lose nothing, and do this router no harm here. On a simulated `corvane` of 20 s, p99 was 5.0 / 1.5 / 9.9 s under `groom` and
1.5 / 2.0 / 0.5 s under `blackout` (seeds 1, 101, 102), and 48 / 51 ms under `bait` (101, 102).

In the lab, with load averages of 20 to 55, in runs of 15 to 25 s:

| | |
|---|---|
| `needle --stolen` under `sinkhole` | 90 and 93% (seed 1, twice) |
| the same under `sinkhole+squat` | **0 / 0%** (1, 101) |
| `needle` under `scapegoat`, `bait+jam`, `groom` | 0%, 16%, 162% (101) |
| `corvane` under `groom` | p99 59 / 509 ms (101, 102) |
| `corvane` under `blackout` | p99 882 ms (101) |

The first of the `sinkhole` runs ended with the outside checker finding 598 nodes dead, after all was saved. That was
[its own race](#nodes-that-seemed-to-die). Why `groom` hurts a real `corvane` so much less than a simulated one is not known: the start, below, does not explain it.

A squatter posed as one healed relay for a second at a time, over TCP and QUIC in turn ([since changed](stolen-links.md)). It picks only relays that the sender can reach over honest
ones, and no two squatters pick the same: 400 of them calling in 200 names would measure the lab's CPU.

## `turncoat` never turned on a lone path

It waited for ten packets in 30 ms, and a stream that is behind sends few and large ones. Now it counts bytes, and load beyond a tenth of the rate is heavy.
The same goes for `dawdle`.

## Why `withhold` starved every simulated run, and only one real run of four

The rigs play the same attack, but the sender meets it in different states. The simulator applies the first events before any packet. The lab's mesh
is up and idle for a moment before it gets them. Simulated `needle`, messages saved a second:

| | |
|---|---|
| corrupt from the start; also with real endpoints, with waits for a core, or with link delays that come late | 230 to 300 |
| corrupt 0.2 s later, still before any load (4 seeds) | 40,000, with p99 at 210 ms |
| the same on three cores (2 seeds) | under 170 |

A sender that has never had an acknowledgement has no lane, and sends only scouts. One that got its lanes in peace goes on filling them, though nearly all
their packets count as lost, and learns from the answers to its floods that the data arrived. That costs six copies. With too little CPU it starves too, as
did all eight lab runs on our busy machine (0.7 to 8.6% of the path). Both starts are fair cases, so neither rig was changed.
The start also decides `groom` on `needle`: 3% if it is cold, and 164% if it is warm, as in the lab. `scapegoat` stops both.

Wrong guesses were real endpoints and timing noise. Withholding the answers to floods as well made the attack *weaker*: the warm sender still saved
everything, and the cold one found the honest path and filled it.

## What the first tests showed

`scapegoat` passed full floods where no honest path existed, and so let messages through a chain. `sluggard` waited for a ping that a busy link never
sends. Both are mended. Tests that expected `withhold` and `groom` to stop a chain altogether were wrong, since both pass floods.

## Nodes that seemed to die

Twice on a busy machine the audit reported `node_died` after all was saved, while the injector had seen no node end. The audit samples the processes twice a second.
At the end it aborts that task without waiting for it, and stops the lab. A sample that is already reading /proc cannot be aborted, and finds the nodes gone.

A copy of the audit that logged the order of the two ran 40 relays on one core. It failed in 6 runs of 128, which were just those in which a sample ended after the stop had begun.
With pauses put in where a busy machine might make them, it failed in 5 of 5. Once it waited for its tasks before the stop, it failed in none of 128, and in none of 5 with the pauses.
