# W13: the receiver said "healthy" while the sender was dead

**Found by** the review of 96a3072.

**How it showed.** One corrupt relay kept the probes that it was given, and passed on one a second after the sender had been killed. A minute later `scree status`
at the receiver still exited 0. Kept acknowledgements did the same for a dead receiver at the sender.

**Cause.** Anything that the far end had ever sealed counted as a sign of life when it arrived.

**Fix.** A sign must show that the far end had something of ours from the last 8 s ([`presence.rs`](../../crates/mesh/src/endpoint/presence.rs)). An acknowledgement does so by the packet that
it is for. It carries its writer's clock, and each packet echoes the latest. So even a gang that holds every path can hide a death for 8 s at most.

**Test.** `survey::a_hoard_does_not_keep_a_dead_sender_alive`, and the three after it, in `testing/sim/tests/meddling`.

**Cost.** Four bytes in each packet and acknowledgement, so the endpoints speak version 7 and must be upgraded together. Over a round trip of more than 8 s, the status
says `no_path` although packets arrive. Routing does not go by this.

**Attacked.** By reading only, for replays, restarts of either end and the wrap of the stamp. Nothing was found.
