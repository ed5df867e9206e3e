# Heartbeats and verdicts of freshness went stale in the pipe of `scree read`

- **Found by** an independent test of the clients.
- **How it showed.** Two seconds after the sender's death, a slow program still read `sender_alive`. Twenty expired commands came as fresh.
- **Cause.** Lines were judged when they were written, and a pipe holds 64 KiB.
- **Fix.** Once lines can go out of date, the next portion is made only when the pipe is empty (`cli/pace.rs`). It is what the program has lately managed in 250 ms, and at least a line.
  A first rule, which doubled it only within 20 ms, held a program with transactions of 25 ms to 39 lines a second. One that suddenly slows down still has up to 48 KiB ahead of it.
  One portion still waits while the program handles the one before it, since a writer cannot see who waits at a pipe. Nor can it see through a filter or a socket.
  Taking an old line back out of the pipe was not built: a shell reads a byte at a time, and would get half of it.
- **Test.** The first four in `tests/test_pipelines.py`, of which one is expected to fail.
- **Attacked.** An independent test gave a steadily slow program its whole backlog in three ways, and over 20 of 30 expired commands passed for fresh.
  - A portion was measured in bytes, so one long message widened it. It is now bounded in lines too.
  - Without `--follow`, the pace was dropped unless the first portion was wholly taken in 1 s. Any byte now shows that the program reads, and the time that it needs to take a portion counts.
  - It was also dropped for a program that needed over 1 s to start. Now that happens only if an ancestor has the pipe open for reading, since nobody else can be waiting for the exit.
    A parent that begins to read so late still gets all lines at once. Waiting for it would hang those that read after the exit.

  The three tests after those four failed without this.
- **What the pace broke.** The same test had a quick program empty its pipe every 0.5 s. It got one line each time, so 69 of 100 commands expired and were left out. At cdcd9d7f it got all.
  After four single lines of a backlog, their wait is now put down to a cycle (`cli/cycle.rs`), and portions double for as long as they take no longer. A portion also ended with each batch from the receiver, and now takes all that wait.
  A program that is slow over each line gets one or two. `test_one_that_is_quick_but_reads_only_now_and_then...` failed without it.
  **Open:** a burst still takes such a program a dozen cycles, in which commands can expire. `test_it_gets_a_burst_at_once` is expected to fail. To begin with the whole burst is the first bug again.
- **Attacked again.** Another test found that five hard commands passed for a cycle, so that nine later ones expired unmarked; a shorter wait now shortens the cycle.
  A heartbeat ended a portion, and a wrapper such as `timeout` passed for a reading parent. Each has a test that failed before.
  The first rule tried two lines ever more seldom, and gave the cycle up at any longer wait. That starved a program whose commits took 0.3 to 0.9 s: it got 170 of 1,200 commands.
  The simpler rule that replaced it keeps a cycle until a wait is five times shorter. So after lines that were less hard than that, a portion can take as long as one of those. The five hard commands now let three expire, by up to 0.8 s, where one did before cycles were known. A reader under another user, behind a wrapper, also hung; that fix has no test in CI.
- **Cost.** A program that follows such a read must read its pipe. Without `--follow`, one that reads only after the exit waits 1 s more.
- **Mended** by [taking lines back](../answering-for-each-line.md), which replaced all of the estimates above. A burst comes at once with `--batch`, and without it a plain read stops at a message that it has held back for too long.
  The tests are the first dozen in `tests/test_pipelines.py`, and `test_a_burst_that_expires_for_being_given_singly_stops_a_plain_read`.
- **A read that is killed or stopped** now has [a second process](../the-last-nine.md#lines-in-a-pipe) take its lines back.
