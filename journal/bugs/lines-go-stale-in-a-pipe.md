# Heartbeats and verdicts of freshness went stale in the pipe of `scree read`

- **Found by** an independent test of the clients.
- **How it showed.** Two seconds after the sender's death, a slow program still read `sender_alive`. Twenty expired commands came as fresh.
- **Cause.** Lines were judged when they were written, and a pipe holds 64 KiB.
- **Fix.** Once lines can go out of date, the next portion is made only when the pipe is empty (`cli/pace.rs`). It is one line for a slow program, and doubles while the program comes back within 20 ms.
  One portion still waits while the program handles the one before it, since a writer cannot see who waits at a pipe. Nor can it see through a filter or a socket.
  Taking an old line back out of the pipe was not built: a shell reads a byte at a time, and would get half of it.
- **Test.** The first three in `tests/test_pipelines.py`.
- **Cost.** A program that follows such a read must read its pipe. Without `--follow`, one that reads only after the exit waits 1 s more.
