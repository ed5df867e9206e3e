# A fixed or an adaptive number of copies

**In short.** How many copies of each packet should the sender send, on separate routes? No fixed number was both cheap
on a calm mesh and fast under attack, so the number follows the losses. This entry compares one, two, three and an
adaptive number in the simulator.

**Since then.** The limit of three was [raised to six](more-copies.md).

## The problem

The stream is ordered, so one lost packet holds up all behind it until it is sent again. Copies on separate routes,
called *lanes*, hide the loss, and each costs about 6 link bytes per delivered byte. The targets allow 8 on a calm mesh
and 21 under attack. At the time, the sender picked 1 to 3 from the share of its routes that had lately failed. A fixed
number would be simpler.

## Figures

A cell holds seeds 7101 / 7102 / 7103, and "link bytes" is link payload per delivered byte. Every run is here, and all
messages were saved in each. The honest round trip is 24 to 25 ms on `calm` and 27 to 29.5 ms on the others. "s" is the
length of a run, and "control" the share of the traffic that is not payload. `corvane` is the main attack, and `hunter`
adds an adversary who takes over the busiest relays ([glossary](glossary.md#tests-and-workloads)).

| workload | s | variant | p50 ms | p99 ms | p99.9 ms | link bytes | control % | CPU s |
|---|---|---|---|---|---|---|---|---|
| `corvane` | 20 | 1 | 39 / 42 / 45 | 99 / 147 / 217 | 110 / 186 / 259 | 9.1 / 8.5 / 8.8 | 4.0 / 4.1 / 4.0 | 24 / 26 / 22 |
| `corvane` | 20 | 2 | 37 / 41 / 38 | 53 / 51 / 62 | 66 / 73 / 110 | 15.9 / 15.9 / 15.7 | 3.8 / 3.8 / 3.8 | 41 / 42 / 35 |
| `corvane` | 20 | 3 | 35 / 37 / 39 | 54 / 55 / 62 | 92 / 87 / 90 | 20.0 / 20.0 / 20.0 | 3.7 / 3.8 / 3.7 | 51 / 53 / 47 |
| `corvane` | 20 | adaptive | 39 / 39 / 41 | 49 / 48 / 55 | 58 / 58 / 68 | 19.7 / 20.0 / 20.5 | 3.7 / 3.8 / 3.8 | 50 / 52 / 46 |
| `hunter` | 20 | 1 | 43 / 41 / 44 | 162 / 245 / 226 | 184 / 291 / 268 | 9.8 / 9.7 / 9.6 | 3.9 / 4.0 / 3.9 | 21 / 24 / 23 |
| `hunter` | 20 | 2 | 41 / 40 / 41 | 103 / 87 / 108 | 118 / 111 / 132 | 16.1 / 15.6 / 16.7 | 3.7 / 3.8 / 3.8 | 34 / 33 / 38 |
| `hunter` | 20 | 3 | 37 / 39 / 41 | 60 / 57 / 69 | 89 / 93 / 100 | 19.8 / 20.7 / 20.2 | 3.7 / 3.7 / 3.8 | 42 / 46 / 47 |
| `hunter` | 20 | adaptive | 39 / 40 / 42 | 64 / 90 / 94 | 92 / 107 / 113 | 20.1 / 20.3 / 20.4 | 3.7 / 3.8 / 3.8 | 44 / 61 / 54 |
| `calm` | 8 | 1 | 26.0 / 26.0 / 25.0 | 27.0 / 27.0 / 26.0 | 27.0 / 27.0 / 26.0 | 7.2 / 7.2 / 7.2 | 3.8 / 3.7 / 3.8 | 6 / 7 / 6 |
| `calm` | 8 | 2 | 26.0 / 26.0 / 25.0 | 27.0 / 27.0 / 26.0 | 27.0 / 27.0 / 26.0 | 13.2 / 13.2 / 13.2 | 3.6 / 3.6 / 3.6 | 11 / 11 / 11 |
| `calm` | 8 | 3 | 26.0 / 26.0 / 25.0 | 27.0 / 27.0 / 26.0 | 27.0 / 27.0 / 26.0 | 18.0 / 18.0 / 18.0 | 3.6 / 3.5 / 3.6 | 14 / 15 / 15 |
| `calm` | 8 | adaptive | 26.0 / 26.0 / 25.0 | 27.0 / 27.0 / 26.0 | 27.0 / 27.0 / 26.0 | 7.2 / 7.2 / 7.2 | 3.8 / 3.7 / 3.8 | 7 / 6 / 6 |
| `corvane` | 8 | 1 | 38 / 42 / 44 | 113 / 209 / 131 | 134 / 245 / 157 | 8.6 / 8.2 / 8.0 | 4.2 / 4.2 / 4.2 | 9 / 9 / 9 |
| `corvane` | 8 | 2 | 41 / 38 / 42 | 52 / 46 / 77 | 58 / 53 / 113 | 14.9 / 15.5 / 15.0 | 3.9 / 3.9 / 3.8 | 15 / 16 / 14 |
| `corvane` | 8 | 3 | 39 / 36 / 38 | 59 / 48 / 51 | 96 / 52 / 68 | 19.5 / 19.8 / 19.1 | 3.8 / 3.8 / 3.7 | 20 / 19 / 17 |
| `corvane` | 8 | adaptive | 40 / 34 / 38 | 47 / 53 / 54 | 49 / 59 / 90 | 19.3 / 19.7 / 19.7 | 3.7 / 3.8 / 3.7 | 22 / 21 / 19 |
| `hunter` | 8 | 1 | 41 / 41 / 43 | 145 / 99 / 232 | 165 / 109 / 262 | 9.3 / 9.1 / 9.2 | 4.0 / 4.1 / 4.0 | 9 / 9 / 8 |
| `hunter` | 8 | 2 | 39 / 39 / 46 | 117 / 50 / 165 | 145 / 56 / 186 | 15.6 / 15.2 / 16.3 | 3.9 / 3.9 / 3.8 | 14 / 13 / 14 |
| `hunter` | 8 | 3 | 38 / 44 / 38 | 49 / 88 / 56 | 68 / 99 / 90 | 19.3 / 20.3 / 19.3 | 3.8 / 3.8 / 3.7 | 17 / 18 / 18 |
| `hunter` | 8 | adaptive | 40 / 38 / 43 | 82 / 64 / 65 | 103 / 90 / 91 | 19.4 / 19.5 / 19.6 | 3.8 / 3.8 / 3.7 | 22 / 18 / 17 |

## The choice: adaptive

- No fixed number meets both targets. One copy is all that `calm` can pay for, and has a p99 of 99 to 217 ms on
  `corvane` (the 20 s runs, as in all that follows). Three cost 18 bytes on `calm` and gain nothing there.
- On `calm` the adaptive rule stays at one copy: each run delivers every message at the very same time as with one
  fixed.
- Two copies are nearly enough on `corvane` (p99 52 to 62 ms for 16 bytes), but not against a hunter, who takes two busy
  relays at a time: 87 to 108 ms, against 57 to 69 with three.
- Under attack the adaptive rule spends what three copies do. Its p99 was lower than theirs on all three seeds of
  `corvane` and higher on all three of `hunter`, there by up to 32 ms. The 8 s runs go both ways. I did not find out
  whether that is more than chance. An operator who expects a hunter and has the bandwidth can set `copies` to 3.

## How the runs were made

This also holds for the three other comparisons of that day: [erasure codes](copies-or-erasure-code.md),
[reports](streamed-or-collected-reports.md) and [packet size](packet-size.md).

    git checkout 0b298bf && cargo build --release -p scree-sim
    time target/release/scree-sim run DIR --seed 7101 --settings '{"copies":2}'

`DIR` is the reference workload of that name, generated with the same seed for 20 s: 600 relays, 40,000 messages a
second. Add `--seconds 8` for the short runs. Waits leave out the first half of a run. Bytes and CPU cover all of it.

- The 8 s runs came first, when the machine was too busy for longer ones. They time only 4 s, and one mishap can set
  their p99. Where there are both, trust the 20 s runs.
- Any change of setting leads to other routes, and so to other mishaps. Under attack, a difference of 10 ms in one p99
  means little.
- CPU is the simulator's user and system time, as a proxy for the mesh's. The machine was shared: the same work took 30
  s once and 40 s another time.
- The simulator charges no time for computing and has no disks here, so the waits rank designs and are not results.
- The routing has changed since that commit, and the port now sends [up to six copies](more-copies.md).
