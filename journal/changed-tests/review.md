# A review of the tests that changed since 5d7c667

By somebody who wrote none of them. Each test of Rust was compared with its old text by name, and the diffs of the rigs and fixtures were read.
The only changes that the other files here do not record are of paths, signatures, format numbers, one kind of error, and one field in `a_thief_of_either_key...`. None is kinder.

## The expected failures

Each was run, and run again with its fix switched off.

| bug | verdict | fails without |
|---|---|---|
| W1, two displaced machines | The old faults end in a stop, in `two_standbys_at_once...`. Past an overrule of that stop they are the README's second limit. The test that kept the name shows less: with new keys the rig itself parts the two, and it still passes if any anchor is admitted | the third rule |
| W1, a far end without its anchor | Passes. Only the case with the old key tests the product | the first rule |
| W1, a receiver that is put back | Passes, and now compares the messages | the ring |
| W11 | A clear refusal after a new key, an overrule or an old image. **It remains beside a clone with the current anchor:** a plain call there was told that 1 is saved, after the first machine had said 0. That clone passes for a restart, so no fix is possible. The README and P31 denied it, and now state it. A new test shows that a bookmark is safe there | the demand for bookmarks |
| W2 | Passes at either end. Three neighbours now expect a loss where they read an unproven last copy, as the changelog says | not tried |
| W6 | Passes, and reads all again | the ring |
| W7 | The deleted file is among the 19 harms, and the message is demanded | the ring |
| W8 | Passes unchanged | the anchor's refusals |

## Kinder, and made strict again

All of these pass.

| test | what had gone |
|---|---|
| `an_anchor_that_cannot_be_read...`, the port of `unread-anchor-passes-a-backup`, and `no_harm_to_the_note...` | The receiver's anchor was current, and gave the stop whatever the sender's did. It now goes back too. Both fail if an error is taken for no note |
| `harm_to_both...` | It took any stop, at one start. The old tests demanded it at two, and the message once the file was back or the read errors had passed. Its new sequel does that without a ring |
| `the_ring_makes_up...` | Bad sectors never healed |
| `a_full_disk_is_cured_although...` | It had become a replacement beside a running sender. It is an upgrade of both ends again, with no operator. It keeps the room of one spare: with no byte at all for the anchor, the receiver stands as `storage_failed` |
| Both `a_standby_receiver_gives...` | They ended at the copied key. They now go on under a new one, and demand a stop |
| `such_a_history_is_taken_only...` | It took either of two stops |
| `a_displaced_receiver_names_no_end...` | It overruled without demanding the stop |
| `a_receiver_that_is_paused_twice...` | Its last wait was over at once |
| The trial's operator | It still excused a stop for damage that the ring must mend. The fixed seeds must now also put a machine back. 1,000 new seeds pass |
| The port of `reader-skips-after-rollback.py` | Another stream at the same address, which the script played only after a first failure. It is now `nor_does_a_reader_go_on...`, run ten times |

## Weaker, and left so

- A fence does not outlast a restart among copies of one anchor, and no fenced end mends a loss by itself. P23, P31, P105 and P123 say so, each with a line in the changelog. No promise was deleted.
- The stray senders of `histories.rs` are now refused for their anchor, so those tests are easier. The harder case is an expected failure, and a known issue.
- After one overrule the trial takes `unsaved_lost` and a demand for marks for the rest of that seed. Positions, saved counts and `rolled_back` are still checked.
  It also takes a stop after any change of machines, so only `admission.rs` and the model show that a new key needs no operator.
- In the simulator, `a_sender_that_loses_its_disk_among_scapegoats_goes_on` now counts output, and its old check is an expected failure. **That is a regression in time,** and no fault of the test.

## By reading only

The drills play the same faults, but for the restart in `twins-on-own-paths`, and excuse less than before. The anchors' model has more faults and one more property. The handshake's has lost only what the product has.
`nothing_is_saved_that_an_anchor...` still demands progress under load, and only its drain is now without.
The simulator's two other changes are sound. The tests in `plain/replacements.rs` demand what their names say; of their scripts, only the one above was compared line by line.

The seven planted bugs that are new or rewritten were put in behind switches. Each failed some of 200 seeds, and none failed without one. `unsynced-ring` failed only 3, so other dice may hide it. `unanchored-receipt` had failed 28 when its run was ended, after four minutes. The other patches apply, and were not run.
