# A quick tier of tests

**In short.** `tests/quick` needs only Rust, and took 7 min 42 s on two cores from a cold build, in one run. `.ci/run` runs everything, in stages side by side.

## The problem

The suite took 58 minutes on two cores, which is too long to run before a commit. Later, on busy cores, its 1,896 tests summed to 10,200 s. Two thirds of that was in `testing/sim`.
Compiling was the other cost:

| opt-level | CPU-minutes to compile all tests |
|---|---|
| 2, as in the dev profile | 42 to 56 |
| 1 | 36 |
| **0, with hashes and signatures optimised** | 12 |

## The choice

The quick tier uses level 0, and leaves out the mesh simulator, the lab and the fuzzer. The cost is that it says little about routing, and that it has a build folder of its own.

CI gives the simulators, the real processes and the Python tests cores of their own, since real processes fail on starved cores.

Expected failures are strict, so a bug that is mended cannot stay listed. But some bugs are races, or rates near their bound, and strictness on one play would be flaky.
So an open bug's script counts as gone only after four misses in a row.

## On eight cores

CI once had 32 cores, and gave each stage its own. On eight, the daemon's tests now run alone. The Python tests and the open bugs follow, and the simulators, whose verdicts need no clock, run beside those under `SCHED_IDLE`.

A first run shared the machine with other builds and tests, and six of 1,436 tests failed. Three were races of the tests, which [are mended](changed-tests/since-0.6.0.md#with-the-work-on-speed). Three gave up after 60 s.
The daemon's tests had written 235 GB, since each start of a stream zeroed a spare file of 64 MiB in 256 synced slices. A stream now starts with the spare of a slow one, which is 4 MiB.
That costs a busy stream its zeroed room for its first two segments, or 3 s at the full rate. The cost was not timed.
