# Growth lost messages if the new members began on a backup

**Found by** an independent test of the upkeep.

**How it showed.** A single end grew into a group whose new members were given its backup. At the sender 100 accepted
messages vanished. At the receiver the original's log was cut back to the backup's end in about half of the plays.

**Cause.** Each folder became a log of term 1 whose index was its number of unsaved batches. So an old backup with many of
those won, and one with none tied.

**Fix.** Such a log is [ranked](../ranking-logs.md) by the folder's generation and its last position, which elections
compare first.

**Test.** `a_backup_on_the_new_members_takes_no_accepted_message_from_the_original` and
`nor_does_it_cut_a_receivers_log_back`, in `testing/trial/tests/groups/storage/growth.rs`.
