# Tests changed with the suspects

| test | change |
|---|---|
| `among_scapegoats_on_every_seed` | it has its first 47 seeds again, in place of 24. Seed 5 missed until a change to the search drew the runs anew. `among_scapegoats` now has to hold its bounds on all 47, with at most two misses as before |
| the fuzzer's bound on a relay's reports for one packet | three more, for the timeouts that may now follow |
| the tests in `router/droppers.rs` | they name an accused and witnesses, and what they called a suspect is now a shunned relay |
| `siege-names-honest-relays-like-droppers.py` | replaced by `testing/sim/tests/droppers.rs` and a test of the page |

A second reader accepts the fuzzer's bound, which follows the protocol's. The siege's script ran on real processes, and its successor is simulated.
