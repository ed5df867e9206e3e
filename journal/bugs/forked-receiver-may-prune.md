# A receiver that had found a fork was allowed to prune again

- **Found by** the backfiller's [invariants](../invariants.md), in their first run over the stories.
- **How it showed.** "Nothing is pruned once the logs are found to differ" failed in two stories, whose own assertions held. No file was seen to go.
- **Cause.** A fork ends the agreement. But until the sender has heard of it, its status still says that the logs agree, and each such status gave the leave to prune back.
- **Fix.** A backfiller that has found a fork never gets that leave again.
- **Test.** `an_abandoned_history_is_known_after_its_place_was_pruned` in `recovery/histories.rs`, and the one after it.
- **Cost.** None.
