# Rot dropped accepted messages beside a laggard, or after a second restart

**Found by** reading the fix for [scattered rot](scattered-rot-drops-accepted-messages-silently.md).

**How it showed.** Two members restarted with one damaged batch. The third had that batch, had kept running, and lagged. All that it lacked was set aside and reported, but
never delivered, though each message had an intact copy. So it was if damaged members restarted twice before they met.

**Cause.** A member asked for its gap only of a candidate that had restarted, and whose snapshot lay before the gap. What followed the damage was only in its memory.

**Fix.** The exchange is turned round: a voter gives any candidate the entries that follow the candidate's end, before it votes. Only the longest log has to grow, so no gap
need be filled. A start reads those batches from the files that were set aside, and the register keeps the entries between them.

The longer log is one that the voter has had, and could have won with. A candidate of a current majority ignores the offer.

**Tests.** `nor_beside_a_laggard_that_has_kept_running` and `nor_do_they_if_they_restart_again_before_they_have_met`, in `testing/trial/tests/groups/wrong_folders.rs`.

**Cost.** A start reads the files that are set aside beyond its log's end.
