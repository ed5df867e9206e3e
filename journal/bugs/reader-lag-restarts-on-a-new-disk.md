# A reader's lag began anew on a new disk

- **Found by** an independent test of the operator's tools.
- **How it showed.** A reader was 8 s behind. After the receiver's disk was replaced, the status called it 0 s behind for a moment, and exited with 0.
- **Cause.** The time of a message from before the start is read from the log, once a second. Until then, and for as long as the message was missing or pruned, the lag counted from the start.
- **Fix.** Such a lag is unknown until the log has told, and an unknown lag is a warning. It is looked up ten times a second meanwhile. For a pruned message, the first that is kept stands in.
- **Tests.** `a_new_disk_never_shortens_a_readers_lag` in `crates/scree/tests/plain/gateways.rs`, and one in `crates/endpoint/src/lag.rs`.
- **Cost.** `lag_s` can be null. Messages from before format 4 have no time, and still count from the start.
