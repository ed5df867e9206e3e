# Tests that changed with the work on commits and handovers

| test | change | why |
|---|---|---|
| `each_version_is_written_as_it_always_was` | a new digest for `stream` | The verdict has one more flag, for [W17](../bugs/w17-forgotten-demand.md). That version of the wire is not released |
| `a_restored_receiver_with_full_disks_holds_its_readers` | The sender's leader is cut off from its followers before the receipt comes | The story needs followers that have not heard of that receipt, and had left that to the phase of a heartbeat. Vouchers moved the receipt onto one. Its assertions are as they were |
| `a_full_receiver_is_cured_by_pruning_although_its_session_has_ended` | The hundred messages that find the disk full have 100 bytes each, and no longer drawn sizes | Fewer commits changed the draws. The hundred then had 65 KB, on a disk with room for 35 in all, which no pruning can cure |
| those that call `unvouched` or `Log::open_doubting` | They pass a listing | A start now makes only one |
| the planted bugs `done-when-proposed` and `stale-end` | The same bugs, in lines that have changed | |
| the trial with groups, at seed 720,642 | A recovery is complete only once no seat shows a stop | The checker read a deposed leader's report of a stop that had been rightful, and called it a new one. A stop that stays still fails the run, as a stall |
| the same, at seed 721,886 | A sender's group may demand bookmarks if its roster has changed and the receiver's site is lost | **This is looser.** It is the stated cost of [W17](../bugs/w17-forgotten-demand.md). Comparing keys and not serials would pass the old check, but would miss a replacement that was reverted |
