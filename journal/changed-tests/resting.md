# Tests that the rest and the patient router changed

| Test | Change | Why |
|---|---|---|
| `both_ends_of_an_idle_stream_keep_seeing_each_other` | The silence may be half of the 1.5 s, and not a fifth. It is looked at 20 times a second, and not once. | A packet in each 0.3 s alone takes about a gigabyte a day, and the target is 0.6. |
| `the_narrowest_lines_are_used_over_the_real_transports`, `links_with_jitter_and_loss_are_used_over_the_real_transports` | They are no longer expected to fail. | Mended. |
| The tests of `select/fallback.rs` | Their TCP says what it has acknowledged, where they gave what was written. No bound changed. | A trial is judged by that now. |
| `net/tests/loopback.rs` | Its puppet drops `Input::Busy`. | The tests await frames and connections. `quic/tests/lines.rs` tests the hint. |
