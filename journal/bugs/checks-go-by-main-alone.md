# The checks went by `main` alone

**Found by** independent tests of the streams, the operator's tools and the reports.

**How it showed.** `scree check` passed streams that shared a folder, a further stream's `readers` that stopped its group, and a topology that `init` refused. A stream that was named twice was founded once. `reinstate --stream` needed `main`'s folder.

**Cause.** Each looked at `main`, or at one stream at a time.

**Fix.** They go over the one list of streams, and a topology's streams are checked as it is read.

**Test.** The last three tests of `several_streams/commands.rs`, and the last of `opening.rs`.

**Cost.** None.
