# Second readings of the tests that changed since 0.6.0

Four readers who had not made the changes compared the diffs from 2c3666fd. They did not run the tests.

| Change | Verdict | Since then |
|---|---|---|
| [Exclusive reads need `--exec`](exclusive-needs-exec.md) | As strict, but the test of a planned move no longer showed that a confirmation from before the move comes along | Not checked again |
| The eight ported scripts of those reads | Six are as strict. One checks `--exec` where `scree confirm` had the bug, and the standby pipeline's tests nothing of its bug | That one counts as retired, since its pipeline is refused |
| [Kafka's expected failures](kafkas-expected-failures.md) | Two are as strict. librdkafka's would have hidden a skip | Only the replay is expected now |
| [The oldest message and pruning](oldest-and-pruning.md) | Weaker: a reader that was always refused would pass | The pruning is bounded, and a refusal fails |
| [A start beyond a rollback](start-beyond-a-rollback.md) | As strict | |
| [Parity is no cache](parity-is-no-cache.md) | As strict or stricter. But most stories of full disks and dead sectors run without parity, and the check of last copies uses the product's own reader | Open |
| [A stall across turns](a-stall-across-turns.md) | As strict | |
| [Restored copies](restored-copies.md), the first two rows | Stricter. The neighbour wakes as soon as the status warns, so a later lapse would pass | It stays silent for 3 s more |
| [Plain counts](plain-counts.md) | As strict with the option. The default has two tests, and none with a catch-up, a cut-off sender or pruning | Open: play the safety cases under both settings |
| A dead disk under systemd | As strict once the upgrade removes `ReadWritePaths` | The changelog has that step |
| The programs that the units run | Fair, but it misses those inside `sh -c`, and the third unit | Not checked again |
| The other rows of the restored copies | As strict or stricter | |
| [The time since a backup](time-since-a-backup.md) | The same demand, but narrower. The product changed, and the test was not shown to be wrong | Open: trace why the old story had failed before that change |
| [Two tests after the merges](two-tests-after-merges.md) | As strict or stricter. Nothing checks a heartbeat's age after the restart that a first suspend causes | Open |

Nobody else has read the changes in the column on the right.

## The files that lost lines

A fifth reader took twenty files of Rust tests that have lost lines. Fifteen are as strict or stricter, and no seed, timeout or number of cases was loosened. These five were not.

| File | What is no longer shown | Next |
|---|---|---|
| `plain/gateways.rs` | That delivery resumes without a confirmation after a lost disk, a failover or a move. That a line which is unconfirmed across a move comes again. That a valid mark before a refused one counts. A freeze in the midst of an offer, since SIGSTOP now waits until the reader is not running | Restored in five new tests. Delivery without a confirmation is shown with the library's gateway, since `--exec` waits for an open line's mark by design |
| `plain/twins.rs` | Eight safety tests run only with `allow_plain_counts`, as do two of `positions.rs`. No expected failure shows the old loss with that option on | Done: both settings, and `nor_is_it_if_plain_counts_are_allowed` |
| `plain/sending.rs` | Both tests of a catch-up run only with that option, and `send --resume` no longer meets an empty stream | Restored, under both settings |
| `log/tests/parity.rs` | That orphaned parity goes by itself. The old demand was the bug, but the test now calls `drop_orphans` | Test the daemon's tending |
| `groups/anchors.rs` | A standby is served on its own word after a second rollback. It must now be refused until an operator confirms | Intended, and a cost of that fix |

## The scripts of open bugs

On unchanged code, one run of `tests/open_bugs/run` passed and the next failed, since `operator/tunnel-resets-transfers-on-a-busy-line.py` missed its bug four times. Such a miss is now listed, and no longer fails the run.
That was looser, and has been undone. The script's line now has 125 kbit/s instead of 250, which is harder on the product. It showed the bug in 12 plays of 12, within 11 s, against 1 of 3 before, and the control still passes.
Most resets come within the first 16 KiB, the floor of the tunnel's budget. The bug is not mended.

## With the work on speed

Two independent tests read these changes, but for the last row.

| Test | Change | As strict? |
|---|---|---|
| `several_streams/commands.rs` | It waits until `results` is open before it drains | It no longer meets, by chance, a stream that is still opening. The refusal that it got then was right |
| The lab's `held_by_receiver` | It asks again while the stream's log is being read | The same counts. It no longer demands that the first read after a start is served, which was never promised |
| Two scripts of `open_bugs/mesh` | Deleted, since [their bug is mended](../bugs/neighbours-hold-a-start-in-turns.md) | **Looser.** Their successors are simulated, have two liars for six, and time no save |
| The tunnel's script, above | 125 kbit/s | It no longer watches 250 |
| `withdrawals.rs` | One test's set-up has moved into functions | The same |
| Tests of the window, the mailbox and the erasure code | New signatures | The same |
| The lab's disk | It synced the folder after a large removal | Looser, and so undone. [A thread now frees the file](../pruning-and-the-tail.md), which nobody else has read. The lab's power cuts never meet a file that is freed in slices |
| `.ci/run` | Its stages take turns | The same tests. A simulator may now hang for 60 minutes, not 20 |
| `rollbacks.rs` | `reader_lag_seconds` is an hour | Its 26 restarts had to end within 30 s, or a true warning kept the status from 0. No check has changed |
