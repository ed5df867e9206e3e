# Log files that were put back hung the readers

- **Found by** an independent test of the core, on real processes. It came with [the proof of a last copy](unproven-last-copy-is-called-lost.md).
- **How it showed.** To repair a loss, the operator put back `.log` files that began among the pruned positions and ended within the loss. Their messages were neither served nor called lost, and a read hung.
- **Cause.** The files counted as provable by a foothold below the low watermark. The proof looked for footholds only above it.
- **Fix.** It climbs through each hidden stretch that reaches into the hole.
- **Test.** `files_that_are_put_back_are_proven_from_below_the_low_watermark_too` in `testing/trial/tests/recovery/mixtures.rs` failed without the fix.
- **Cost.** The files below the watermark are read too.
