# A group forgot a drain with its data folders

**Found by** reading the fix for [one member's disk](group-forgets-a-drain.md).

**How it showed.** All members of a drained sender were emptied or restored, and took messages again. A single sender stays closed. Backups from
during a drain brought it back.

**Cause.** The order was only in the log.

**Fix.** It is part of each [label](../members-anchors.md), and is answered once a majority has that. A leader whose log is older than a label
gives the label's order again, unless one has been given since the folders went back.

**Tests.** `the_last_order_holds_though_all_data_folders_go_back...` and the next, in `testing/trial/tests/groups/drains.rs`.

**Cost.** One more sync for each order. Between a cold election and the far end's answer an order is only in the log, and `scree drain` does not succeed before that answer.

**Open.** So such an order still goes with all data folders, as an independent test of the fix has shown. A cold leader writes no label, since that would vouch for a log that may be old.
`an_order_to_a_cold_group_outlasts_its_data_folders` is expected to fail.

Having the cold leader rewrite the furthest label with only the order changed was considered, and not built. A label is written only with a commit
marker, two labels of one rank would disagree, and a member with a new anchor would count toward the majority that vouches for the stream's end.
