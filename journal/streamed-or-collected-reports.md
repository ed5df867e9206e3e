# Reports that stream back, or reports collected on a stall

**In short.** Relays tell the sender what they did with every packet, and nearly all of that is good news. We built the
alternative, in which they keep their reports until the sender asks. It saved under one point of the traffic and doubled
the p99 under attack, so it was removed and reports still stream.

A *lane* is a route that the stream depends on, and a *scout* is a spare copy that tries out another.
[The glossary](glossary.md) has the other terms.

## The problem

Every relay reports every packet to its origin, with the next relay's signature for it (its *custody* statement) and
news of the links onward. Nearly all of these say that all is well. They could stay at the relay until something goes
wrong.

## What was built

Commit 1cde9d1 (removed again in 2007ae4) lets the origin mark a packet as quiet.

- A relay keeps its reports about a quiet packet beside the packet's way back, and does not even authenticate them.
- If no acknowledgement has come after 1.25 times the route's round trip and 5 ms, the origin sends an inquiry. It
  follows the packet from relay to relay, and sets each relay's reports free. From there on blame works as before.
- An acknowledged packet is presumed to have kept to the preferred path on its map.
- While less is delivered than is offered, reports stream.

"Collected" makes lanes and scouts quiet. Scouts are how links get measured, so "on lanes" leaves theirs streaming. Both
are far quicker to ask than a design that waits for the whole stream to stall. The attackers knew nothing of inquiries.

## Figures

Every run is here. A cell holds seeds 7101 / 7102 / 7103, and "link bytes" is link payload per delivered byte. All
messages were saved in every run. [number-of-copies.md](number-of-copies.md) says how the runs were made and how far to
trust them, and explains the workloads and columns.

| workload | s | variant | p50 ms | p99 ms | p99.9 ms | link bytes | control % | CPU s |
|---|---|---|---|---|---|---|---|---|
| `corvane` | 20 | streamed | 39 / 39 / 41 | 49 / 48 / 55 | 58 / 58 / 68 | 19.7 / 20.0 / 20.5 | 3.7 / 3.8 / 3.8 | 50 / 52 / 46 |
| `corvane` | 20 | collected | 41 / 40 / 41 | 91 / 111 / 99 | 107 / 128 / 114 | 20.7 / 20.2 / 20.1 | 2.9 / 3.0 / 3.0 | 52 / 46 / 45 |
| `corvane` | 20 | collected on lanes | 37 / 40 / 41 | 90 / 97 / 56 | 117 / 121 / 84 | 20.3 / 20.6 / 20.5 | 3.0 / 3.1 / 3.1 | 50 / 51 / 47 |
| `hunter` | 20 | streamed | 39 / 40 / 42 | 64 / 90 / 94 | 92 / 107 / 113 | 20.1 / 20.3 / 20.4 | 3.7 / 3.8 / 3.8 | 44 / 61 / 54 |
| `hunter` | 20 | collected | 42 / 41 / 45 | 161 / 147 / 126 | 221 / 192 / 188 | 20.1 / 20.9 / 20.1 | 3.0 / 3.0 / 3.0 | 42 / 46 / 50 |
| `hunter` | 20 | collected on lanes | 39 / 40 / 44 | 97 / 137 / 111 | 117 / 166 / 120 | 20.1 / 20.6 / 20.3 | 3.0 / 3.1 / 3.1 | 43 / 48 / 60 |
| `calm` | 8 | streamed | 26.0 / 26.0 / 25.0 | 27.0 / 27.0 / 26.0 | 27.0 / 27.0 / 26.0 | 7.2 / 7.2 / 7.2 | 3.8 / 3.7 / 3.8 | 7 / 6 / 6 |
| `calm` | 8 | collected | 26.0 / 26.0 / 25.7 | 27.0 / 27.0 / 27.0 | 27.0 / 27.0 / 27.0 | 7.2 / 7.2 / 7.2 | 2.9 / 2.9 / 2.9 | 6 / 6 / 6 |
| `calm` | 8 | collected on lanes | 26.0 / 26.0 / 25.0 | 27.0 / 27.0 / 26.0 | 27.0 / 27.0 / 26.0 | 7.2 / 7.2 / 7.2 | 3.1 / 3.0 / 3.0 | 6 / 6 / 7 |
| `corvane` | 8 | streamed | 40 / 34 / 38 | 47 / 53 / 54 | 49 / 59 / 90 | 19.3 / 19.7 / 19.7 | 3.7 / 3.8 / 3.7 | 22 / 21 / 19 |
| `corvane` | 8 | collected | 39 / 41 / 40 | 49 / 54 / 81 | 56 / 61 / 100 | 19.9 / 20.2 / 20.0 | 3.0 / 3.0 / 3.0 | 18 / 18 / 19 |
| `corvane` | 8 | collected on lanes | 43 / 40 / 43 | 106 / 50 / 60 | 119 / 56 / 84 | 20.2 / 19.8 / 19.9 | 3.1 / 3.1 / 3.1 | 20 / 18 / 18 |
| `hunter` | 8 | streamed | 40 / 38 / 43 | 82 / 64 / 65 | 103 / 90 / 91 | 19.4 / 19.5 / 19.6 | 3.8 / 3.8 / 3.7 | 22 / 18 / 17 |
| `hunter` | 8 | collected | 41 / 45 / 42 | 142 / 228 / 102 | 178 / 258 / 115 | 19.2 / 21.1 / 19.7 | 3.0 / 3.0 / 3.0 | 16 / 18 / 16 |
| `hunter` | 8 | collected on lanes | 42 / 46 / 48 | 67 / 184 / 76 | 87 / 220 / 105 | 19.8 / 20.4 / 20.3 | 3.1 / 3.1 / 3.1 | 18 / 19 / 21 |

## The choice: streamed

- Collecting saves 0.8 points of control share, from 3.8% to 3.0%, and no CPU that these runs can show. Reports are only
  a fifth of the control bytes. Headers, maps and custody statements stay.
- It doubles the p99 on `corvane`: 91 to 111 ms against 48 to 55 in the 20 s runs. On `hunter` it is 126 to 161 against
  64 to 94.
- Keeping the scouts' reports wins back only a part of that.
- On `calm` there is nothing to report, and the tail is the same.

The explanation follows from the design; I did not trace single packets. With streamed reports a missing one names the
suspect a hop's time after the loss. An inquiry starts only after a whole round trip and then has to travel, and all
that while new packets go into the same hole. And a relay that gets a packet round a dead link in good time never says
so, so the origin keeps planning with links that are down.

Two of the three 8 s runs on `corvane` showed no harm from collecting. All three longer ones did.

## To repeat it

The figures were taken just before the routing changed, so put both experiments on the commit that they were written
for:

    git checkout 2eb8438 && git cherry-pick 2bd7d63 1cde9d1
    cargo build --release -p scree-sim
    time target/release/scree-sim run DIR --seed 7101 --settings '{"reports":"collected"}'

The other variant is `"collected_on_lanes"`. The rows for streamed reports were measured at 0b298bf.
