# Messages aged while no backfill could bring them, and in frozen followers

**Found by** an independent test of storage, in three ways. Each pruned saved messages that nobody had been able to read, under `keep_seconds`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A receiver's new disk had no room for the backfill, or its folder was gone. | Any failed chore counted as a full disk, at which the sender's answers let the ages run. But only a named reader's hole was served from memory. | Under `keep_seconds` any hole is served so. After any other failure of a backfill's write, the ages stand. | `a_reader_without_a_name_gets_through_a_hole...` in `recovery/pruning.rs` |
| The sender gave read errors on what an emptied receiver lacked. | Such a hole did not count as one that needs the sender. | The ages stand while the sender defers it. | `nor_does_it_while_the_sender_cannot_read_the_only_copy` |
| All members were paused five times for 10 s, and the lead then changed. | Only a leader left a freeze out of its ages. | Followers do too. | `the_time_for_which_followers_are_frozen_is_no_age` in `groups/disks.rs` |

**Cost.** While the sender cannot read the only copy, nothing ages, so both logs grow until an operator mends or removes that file. The status warns of it.

**Left as it is.** If a *receiver* fails to read what the sender has pruned, the ages run on. One dead sector would otherwise fill a disk, with no second fault.
