# Rows of the links that were tried and hold

| suspicion | what was done | result |
|---|---|---|
| K52: lines of 2 Mbit/s with 5% loss get under a third | real processes, from 40 to 120 s | 38 and 47% before the latest fixes, and 34 to 46% after |
| K52: so do links of 8 Mbit/s with 100 ms and 1% loss | likewise, before them | 57% twice |
| Forged parity earns refunds without bound | read `latecomers.rs` and its test | only a piece that counted as lost is refunded, once, and 64 are saved at most |
| A quiet link that loses 40% is held on TCP | four runs on real processes, after the first fix of the fallback | it stayed on QUIC |
| Earlier relays do not work beside the new links | chains with relays of 0.4.0 under loss, reordering and a black hole of 200 bytes | all delivered; reordering needs the fix at both ends of a link |
