# Evidence went with a single sender's disk

**Found by** an independent test of the operator's tools.

**How it showed.** Two relays were convicted, the status was good, and the sender's disk was replaced. `/exclusions` was then empty.

**Cause.** Both copies of the list lay in the data folder, and the backfill brings only messages.

**Fix.** Every endpoint keeps a second list in its anchor. A start gives each list what only the other has, and evidence that is deleted under a running endpoint is served from the anchor.
The anchor's list grows only while 64 MiB are free beyond the ring's needs, since the adversary decides how fast it grows. Its failures are logged, hold up nothing, and are made up for at the next case or start.

Moving one of the archive's two files to the anchor would have been shorter. But a full anchor would then bar all exclusions, and the files of two machines would pass for damage.

**Test.** `exclusions_and_their_evidence_outlast_a_single_senders_disk` in `crates/scree/tests/plain/versions.rs` failed without the fix. `an_anchor_without_room_takes_nothing_and_catches_up_later` guards the bound.

**Cost.** Two more syncs for each batch of convictions, 2.5 KB of the anchor's disk for each, and up to 10 MB of memory. A start reads twice as much of the list.

**Attacked.** An independent test damaged both of the anchor's files, and no start made them again. They are now set aside, and the list is copied anew (`a_damaged_one_is_made_again`).

## The whole machine

Evidence still went with a single sender's machine, and did not follow an evacuation. The receiver now keeps a copy in its own list, so its anchor and its group protect that too.

**Which cases.** The adversary decides how many there are. Keeping the newest needs deletion, and keeping the first lets one relay crowd out all later ones. So each end chooses the first 32 against each key,
and 4,096 in all. Nothing is deleted, and the disk is bounded by the keys that the root has certified.

**How.** The notes are items of the bulk lane, sent only while that is idle, from a thread of their own. An acknowledgement for each would have made the receiver search for paths of its own.
So the sender pushes new cases and a digest, and the receiver speaks only if that differs. An idle mesh carries one digest in ten minutes. Each case is verified, so the far end's key frames nobody.

**Test.** `they_outlast_its_whole_machine_too`, and the two tests in `crates/endpoint/src/site/case_mirror.rs`.

**Limit.** A case needs about a second to cross, and longer behind a backfill. The status does not wait for it. An exclusion cannot either, since it may be what opens the path.

**The newest, after all.** It was wrong that the adversary decides how many cases there are: terms do not overlap, and from the thirteenth on each lasts a day. It was also wrong that choosing the newest needs deletion.
Each end now chooses its last 32 against each key, and keeps all that it was ever given. So each case crosses, unless 32 more follow during one outage, which takes three weeks. A far end that lies
gets 64 cases for each convicted key in each start, and two more a day. The test is `each_case_of_a_relay_that_offends_for_a_year_crosses`.

**The status and the drain** now [wait for it](../the-last-nine.md#evidence-that-has-not-crossed). The test is `so_do_those_that_it_has_listed_once_the_status_or_a_drain_has_succeeded`.
