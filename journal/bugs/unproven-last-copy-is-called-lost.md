# An intact last copy from 5d7c667 was called lost

**Found by** a review of changed tests. Three tests had demanded that copy, and were made to expect a loss when [W2](w2-history-of-the-ties.md) was mended. Only the trial shows it.

**How it showed.** A folder had files of format 3 before a gap, as in a backup whose checkpoint was copied after the rest. The other end had pruned them and the gap. Readers got `DATA_LOSS` for them too.

**Cause.** That format did not record which history had vouched for a file. The hash chain was followed only down from the checkpoint, and the gap broke it.

**Fix.** Once every other disk has denied the hole, the chain is also followed upwards: from a verified batch, or from one that opens an incarnation of the sender. An incarnation writes one chain, and the
checkpoint says which one wrote each position. So this is a proof, and it ends just where an abandoned history parts. Meanwhile those files are awaited, and not called lost.

**Tests.** The three in `testing/trial/tests/recovery/mixtures.rs` demand the copy again, and failed without the fix. `the_writer_epochs_prove_an_abandoned_historys_files_only_up_to_the_fork` guards the other side.

**Cost.** Such files are read whole, at one file or 16 MiB for each step of upkeep, and only then is a loss among them reported. In a group only a leader does it.

**The rest.** If the files below are gone too, all before the next start of the sender stays hidden. No batch there names its incarnation, so an abandoned history's would look the same. Serving both gives a wrong answer,
and hiding both a loss that is reported. So they are [unproven](../unproven-files.md): kept, and refused until the missing files are back or an operator vouches for them. `a_last_copy_between_two_gaps_is_never_called_lost...` tests that.
