# A look under a pipeline's name let it skip commands after a rollback

**Found by** an independent test of [the rollback's bound](rollback-runbook-skips-commands.md).

**How it showed.** After the reset, an operator ran `scree read --as scada --marks`, and set the pipeline's store to the last mark. The pipeline passed over the three new commands.

**Cause.** Any read without a lease that began before the rollback ended the bound for all such reads.

**Fix.** Only a confirmation ends the bound, and a store's word never does. A read is judged by where its store stood (`done_through`), so the libraries still reconnect. A confirmation says whether it only
cites the store (`from_store`). `scree confirm` cannot know that of its first line. If that line is refused for the bound, it goes on to the next, which only a read that was served can have given.

| Option | Why not |
|---|---|
| Only a read with a mark ends the bound | The natural look begins at the mark that the status names |
| Marks prove that their read began before the bound | The look's marks would prove it too |

**Test.** `nor_does_a_pipeline_after_a_look_under_its_name` in `crates/scree/tests/plain/rollbacks.rs`, and the next. [Two tests changed](../changed-tests/look-and-slow-line.md).

**Cost.** A consumer that ends between its first new command and its first confirmation is refused until `scree confirm` is given its mark. So is a plain gRPC reader that reconnects then without `done_through`.

**Attacked.** An independent test showed what is left. A client that confirms its store without `from_store`, as those of 0.6.0 do, still ends the bound after a look. Refusing all such confirmations would stop every one of those clients after a rollback.
And a pipeline that runs `echo "$mark" | scree confirm` for each mark has only first lines, and so is refused until one mark is given as an argument. Those are the bytes of a store that is set wrongly.
