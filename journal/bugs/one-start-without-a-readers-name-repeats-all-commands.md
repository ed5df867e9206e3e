# One start without a reader's name had its standby repeat all commands

**Found by** an independent test of the operator's tools.

**How it showed.** The receiver ran once with a misspelt name in `readers`, or with none after a lost site. After the correction an exclusive standby was given the stream from position 1.

**Cause.** The receiver dropped the record of each name that was not listed, and overwrote the sender's copy.

**Fix.** Those records stay, and hold up no pruning. The sender keeps the last holder of such a name. If the name comes back without its record, its exclusive readers are refused until they are reset.

**Test.** `a_standby_repeats_nothing_once_its_name_is_listed_again` in `testing/trial/tests/recovery/leases.rs` failed without the fix.

**Cost.** A name that is listed again goes on where it was. Unlisted names are kept only while there are under some 600 in all, and 1,024 at the sender.

**Attacked** by an independent test of the fix. Such a start also erased the name's refusal. That now stays, with its warning, until `scree reset-reader`, for up to 64 names.
`a_refusal_outlasts_a_start_without_its_name...` failed without that.
