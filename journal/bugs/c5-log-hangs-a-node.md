# C5: a log that nobody drains hangs a node

**Found by** the review of 96a3072.

## How it showed

A node's standard error was a full pipe. A stranger sent 200 bytes to its link port, and the stream stopped. A node that failed could not
end either, so nothing restarted it.

## Cause

Each line was written on the thread that logged it, which may be the one that serves the links.

## Fix

A thread of its own writes the log (`process/log.rs`). Up to 64 KiB wait for it, and further lines are skipped and counted. The reason for a
failure or a panic goes the same way, and the node waits 2 s for it at most.

## Test

`logs::a_log_that_nobody_drains_holds_up_no_node` and `logs::a_node_that_fails_ends_though_nobody_drains_its_log` in
`crates/scree/tests/plain`.

## Cost

One more thread in each node, and at most twice 64 KiB while the log hangs. A kill can lose the last lines.

**Attacked.** The script passes, and reading the code found nothing.
