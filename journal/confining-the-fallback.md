# Confining the fallback modes

**The problem.** A beacon made every relay dial every link, and flooding fed them all. That costs each core the same in a mesh of any size. With 200 relays a core,
`fast_router = false` saved nothing. Worse, a fallback mode that took over after a short outage kept the cores so full that the router never came back.
[The proof](../crates/mesh/PROOF.md#vast-meshes) has the rules that we chose.

## Figures

One run each, of `scree-lab draw` on a busy machine. The simulated ones use `--machines fleet`. No run broke a promise.

| 100 messages a second, `fast_router = false`, no faults | before | after |
|---|---|---|
| 2,000 real relays on 10 cores | nothing saved | all, p99 41 ms |
| 2,800 real relays on 14 cores | not run | all, p99 41 ms; 143 relays carried it |
| 4,000 simulated | nothing, on 18.8 cores | all, p99 85 ms, on 1.0 |
| 20,000 simulated | not run | all, p99 84 ms |
| 200,000 simulated, for 8 s, on links of 2 ms | not run | all, p99 72 ms, on 1.0 core |
| 4,000 simulated, two thirds corrupt and no flooders | not run | all, p99 4.2 s |
| 2,000 real on 10 cores, half of them of 0.5.0 | | **nothing** |
| 200 real on 10 cores among 1,000 absent ones, all or half of 0.5.0 | | all |

| Simulated with the router: the receiver's neighbours are down for | before | caught up after their return |
|---|---|---|
| 14 s, among 4,000 relays, at 4,000 a second | nothing saved in the next 40 s | 9 s |
| 40 s, among 4,000, two thirds corrupt, at 200 a second | not run | 3 s |
| 70 s, among 20,000, likewise | not run | 2 s |
| 72 s, among 2,000, no attack, at 400 a second | not run | **not in 56 s** |

The last is the router's own flood, which in so small a mesh has every link dialled after 6 s. Handshakes then take over four of the ten cores, and go on doing so.
With the router off, the same mesh is back within a second of a 12 s outage. We did not find what keeps the handshakes going.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Who gets a beacon? | A list in each beacon is 32 KB on each link every 2 s. A hop count can be reset by a corrupt relay. | Nobody dials for it, and it leads each packet. Timetables already name their relays, so only flooding needs a list. |
| How does a beacon say so? | A separate frame can be stripped, and the gang then wakes the mesh. A new kind of beacon is useless to old relays. Narrow by default would leave a path with an old relay unflooded for ever. | The last ten bits of its time, which are signed and mean nothing to an old relay. One beacon in 1,024 of an old endpoint reads as confined, which can cost 2 s. |
| What moves the clock? | Time in a fallback mode would let the router's turns slow it. Plain time would wake a mesh that keeps up. | Time behind. |
| Does it ever narrow? | Never: a long outage leaves crowded cores full for good. On a fixed clock: a path that only the whole has would stall for 140 s again and again. | Only while the whole carries nothing. So the gang can keep it wide, but not narrow. |

## What failed

- **A part may have no honest path,** or lose it to the hunter. Flooding then sat out a turn of 20 round trips, and the stream stood for over 30 s. Now it makes way after 8 s of silence,
  which alone brought the second outage above from no recovery in 38 s to 3 s.
- **A wrong guess.** We first took that stall for overload, and stopped a part at a sixteenth of the mesh. That gained nothing there. It stays, since it holds a crowded core to about 12 flooding
  relays, but what share a core can bear was not measured.
- **The sweep's length** first followed the mesh's size. Then the smallest vast meshes, whose cores are just as crowded, had only a minute's grace.

## The cost

A path that no part has and that the router cannot use waits 144 s longer, also on ample machines. And if it lies among crowded ones, the whole still fails there.

## Roll calls

We did not have relays pass replies on unchecked. A relay keeps one reply for each name, so a corrupt neighbour could fill that place with a forgery, and hide any node that has confirmed.
