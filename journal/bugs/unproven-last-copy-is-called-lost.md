# An intact last copy from 5d7c667 is called lost (open)

**Found by** a review of changed tests. Three tests had demanded that copy, and were made to expect a loss when [W2](w2-history-of-the-ties.md) was mended. Only the trial shows it.

**How it shows.** A folder has files of format 3 that lie before a gap, as in a backup whose checkpoint was copied after the rest. The other end has pruned them and the gap. Readers get `DATA_LOSS` for them too.

**Cause.** That format did not record which history had vouched for a file, so only the hash chain can tie it to the checkpoint, and the gap breaks the chain.

**Why it stays.** The files of an abandoned history look the same, and `nor_do_those_of_an_earlier_version_that_go_beyond_the_checkpoint` demands that those are not served. Serving both gives a wrong answer, and hiding both
a loss that is reported. The files are kept, and count once the missing ones are put back.

**Tests.** `the_last_copy_is_served_from_an_earlier_versions_torn_backup` in `testing/trial/tests/recovery/mixtures.rs`, and two like it, are expected to fail.
