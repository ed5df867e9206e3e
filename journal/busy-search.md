# A search that got in its own way

**In short.** With real processes, finding a lone honest path once took 15 s where the simulator needed under 2, and on an
overloaded machine the path was used to less than half. The main cause of both was the search itself. Its floods made 600
relays dial each other, that made every node late, and the sender took the lateness for the mesh's round trip and for the
guilt of honest relays. Floods are now cheaper, rarer and timed by the sender's own links, and a path that is found is used
before anything else. The simulator can now have its nodes share a few cores, and then shows both failures.

A *flood* is a small packet that each relay passes to many neighbours; its *reach* is how many, and its *trail* the way
that it came. A *scout* tries a route, and a *lane* is a route that the stream depends on. The workload is
`bench/unlike lone`: one honest path of ten relays, whose neighbours are all corrupt. A *trap* is a route
that looks good and delivers little or nothing, and a *famine* is a time in which less is delivered than is offered. Real runs shared their host with other
work, but had the cores named to themselves.

## The first delivery

**How I knew.** A private build wrote a line for each flood at each relay, and for each packet at the sender. The second
run of seed 81002 on 7 cores took 10.5 s, and the third 5.7. No flood had been dropped or displaced, which was my first guess.

| what the traces showed | what is done now |
|---|---|
| The first flood's answer was flooded too, and the second flood had a reach of 16. Together they dialled nearly all 9,600 links, at over a millisecond of CPU each. | An answer retraces the trail, unless the flood is a repeat. Narrow floods keep to the same links. A flood pings a link once in 1.5 s, not each time. |
| A flood that was merely slow was followed by a wider one. | A flood is given 32 *pulses*: round trips of the sender's quickest link, which no corrupt neighbour can lengthen. |
| The round trip was measured in that storm, at 503 ms, just before the sinkholes opened. With nothing delivered it never changed, so floods were 1.5 to 2 s apart. | A round trip expires 0.5 s after its last sample. |
| Each step of the stream's handshake took two floods, since the receiver's reply follows a sync. | The receiver answers again when its status changes. |
| A scout came back over the honest path, and no lane followed for a second. The lanes went to sinkholes that had been proven earlier. | A route that delivers while no lane does is the first lane for four round trips. |

| first delivery, s, real, 7 cores | runs |
|---|---|
| before | 2.2, 10.5, 5.7 |
| with answers along the trail, pulses and expiry | 1.9, 2.2, 1.6; later 2.8, 1.4 |
| and a lane at once | 2.9, 3.1, 2.6, in which the handshake took most of the time |
| and the second answer, and narrow floods on the same links | 1.5, 1.5, 1.4 |
| the final code | 1.0, 1.3, 0.9, 1.6 |

Pulses took three tries. A link's smoothed round trip discounts samples so long that they look like an outage, and so showed 20 ms while the mesh was seconds behind.
The latest raw sample showed it, but fell just before the answer came, and let the wider flood go 25 ms too early. Pulses are
therefore counted up as time passes, much as the flood itself advances.

## The share of the path

**How I knew.** I gave the simulator a queue for a few cores (`--cores`), with rough costs for a frame, a dial and a
handshake. On three cores the throttles then left 28 to 75% of the path on six seeds. A real mesh held to two cores got 1%.

I first blamed the books of the [elimination](elimination.md), since honest links collected failures. These did nothing, or harm:

- Credit for each packet that a link passes on. It seemed to help on four seeds, and not once the real cause was gone.
- Skipping a theory whose cheapest route has failed already, and a dearer failure. Both found the path later.
- A free ride over relays with credit, and a longer rest for those just tried.

Then I saw that the false failures came in the seconds that had floods. Among throttles the oldest data often stands still while later data
trickles through, so a flood went every second, and each dialled thousands of new links. Such a stall now has to last 2 s.
Simulated on three cores, the path was then found in 5 to 9 s, where two seeds of six had not found it in 12.

Real runs on three cores still lost half of the path once it was found. The causes, and the share in seconds 15 to 30:

| change | seeds 11101 and 11103 |
|---|---|
| Only the changes for the first delivery | 3% on the first |
| Fewer floods. The lane that carries comes first, and may be given data for 17 ms ahead, since a late sender left it dry and filled the traps. | 49 and 58% |
| Beside such a *mainstay*, one lane is on trial, not seven, and after 12 s the scouts slow down. Among throttles two are on trial. Scouts get no detours and no watches while links stay up. | 63 and 71% |
| A failure is booked when its packet counts as lost, not when it is overdue. That replaced the rule for taking failures back. | 67 and 51%, with the path found in 8 to 9 s |
| The famine lasts while a mainstay is behind. Its queue had stretched the round trip until the famine seemed over, and the path lost its place. | 90 and 83% |

## The final code

Real processes under the audit, built without link-time optimisation. The runs for which a share is given lasted 30 s. No run had a violation.

| the other relays | cores | seeds | % of the path | first delivery, s |
|---|---|---|---|---|
| sinkholes | 7 | 81002; 81003, 90001, 90002 | 93 | 1.0; 1.3, 0.9, 1.6 |
| | 3 | 90006 | | 1.6 |
| sinkholes, and the path flaps | 7 | 81003, 81001 | | 1.6, 1.4 |
| | 3 | 81002 | 79 | 1.5 |
| throttles | 3 | 11101, 11103, 81001, 90003, 90004 | 82, 86, 88, 86, 89 | 0.1 |
| | 2 | 11101 | 67 | 0.1 |
| `lone-mixed` | 3 | 90005 | 84 | 1.7 |
| delay every packet by 400 ms | 7 | 81001, twice | 93 | 0.1, 2.8 |
| | 3 | 90007 | **53** | **3.4** |

## What it costs, and what remains

- Simulated with no shortage of cores, first delivery is later where the first flood dies: 0.9 s for 0.5 among black holes, and 1.3 for 0.3 among censors.
- `corvane`, `calm`, `hunter`, `wide-area`, `long` and `patchy` did not change beyond their spread between seeds.
- Where the only path moves every 5 s (`lone-moving`), the simulated p99 was about 265 ms before this work and 375 after, on other seeds. On real processes,
  `long` is [much worse on one seed of three](earlier-benchmarks.md#unlike-meshes), and better on the others. Neither was traced to a commit.
- Once a mainstay has carried for 12 s, a wider path that opens later is looked for at a fifth of the pace or less.
- **Relays that pass every flood and lose or delay every packet still need the elimination**, so the first delivery is not bounded by a few round trips against all.
  Among relays that `frame` their neighbours it took 3.3 to 3.6 s, simulated, and among 3,000 relays with sinkholes 8 to 10 s.
  A flood would have to carry a whole batch for that, which is up to 128 KiB on each of 9,600 links.
