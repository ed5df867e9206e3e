# Tests changed with the suspects

| test | change |
|---|---|
| `among_scapegoats_on_every_seed` | **it passed on 24 seeds, and is again expected to fail,** on its first 47. Seed 5 misses. `among_scapegoats` now has to hold its bounds on all 47, with at most two misses as before |
| the fuzzer's bound on a relay's reports for one packet | three more, for the timeouts that may now follow |
| the tests in `router/droppers.rs` | they name an accused and witnesses, and what they called a suspect is now a shunned relay |
| `siege-names-honest-relays-like-droppers.py` | replaced by `testing/sim/tests/droppers.rs` and a test of the page |

A second reader accepts the fuzzer's bound, which follows the protocol's. Seed 5 was among the 24 that passed, so its miss is new. The siege's script ran on real processes, and its successor is simulated.
