# An overrule hit another stream

**Found by** an independent test of several streams, on real processes.

**How it showed.** Both sites were restored, and all streams stopped. The command that `scree status --stream history` advised gave up saved
messages of `main`, and left `history` stopped.

**Cause.** A stop's words named no stream, and a command without one means `main`. The id did not catch that: it is a digest of a generation and a
position, which streams share if they have had equally many messages, as commands and their results do.

**Fix.** Each command that a further stream's status advises has `--stream`. Logs and clients' refusals still lack that, so `reinstate` also refuses
a `--stop` without `--stream` if a further stream has that stop. Putting the stream into the id was weighed: the anchor's state, which checks it, has no stream.

**Test.** `the_order_that_a_streams_status_advises_overrules_no_other`.
