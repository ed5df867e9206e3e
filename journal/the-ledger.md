# One ledger decides for `scree read`

**In short.** Each earlier mend of `scree read` brought a new race, because its decisions were spread over a loop of system calls. They are now one state machine without I/O,
which a seeded simulator plays. Pipelines cannot keep its rule, so `--exclusive` needs `--exec`. This overtakes the exclusive pipelines of [answering for each line](answering-for-each-line.md).

## The rule

A line is *open* from its write until its mark comes, the read becomes a new holder, or nothing of the program is left. While one is open, only a refused renewal ends the lease.
A holder that can do nothing makes way: its reads fail with no line open, its program is stopped, or it has overrun `--time-limit`. Heartbeats are never open.

Five bugs broke this, each in a place of its own: [the lease that ended](bugs/lease-ends-in-mid-command.md), [the fenced line](bugs/fenced-line-holds-the-lease.md), [heartbeats](bugs/heartbeats-in-the-way.md),
[the suspend](bugs/lease-outlasts-a-suspend.md) and [the kill that failed](bugs/programs-slip-from-the-warden.md).

## Why pipelines went

A pipeline's read sees its pipe and the receiver's confirmation. Behind `jq`, a program at work on its last command and a program that has died look alike: the pipe has no reader, and nothing is confirmed.

| Option | Against it |
|---|---|
| Keep the lease until the confirmation | A program that has died, or `$(scree read --exclusive)`, holds it for good. |
| Keep it while the pipe has a reader | A filter exits at the end of its input, so two gateways act with no fault at all. |
| Keep it for a fixed time | That was the exit after 30 s, and the one after 1.5 s. Any slower command is done twice. |
| Refuse them | Chosen. The same program runs under `--exec`, and a filter fits inside `sh -c`. |

Nor can a pipeline's read end its program when it is killed itself. `doubt.rs`, the wait for the last confirmation and two cases of `scree confirm` went with them.

## Choices within the rule

- The library still drops the lease when a read fails, unless `keep_lease` is on. A program that asks for the next batch is otherwise done with the last, and must make way if it gets none.
- The lease is kept while a message waits too. Otherwise a heartbeat, which takes the offers back for a moment, would decide whether the last command before a refusal is given.
- A displaced line counts for `--time-limit` until the lease comes back. The limit then also bounds how late a displaced program can act.
- After a restart, a line that a forgotten successor has fenced looks like a slow one. The read waits and says so, and only the time limit ends that.

## The simulation

`cli/read/ledger/simulation` plays one or two gateways for 200 s of faults: restarts, restores that forget a takeover, pauses, stopped and hung programs, cuts, failing and refused reads, and kills.
Commands take up to 40 s, and the plant fences. It demands that no healthy holder is displaced in mid-command, that no confirmation passes an undone command, that all is done in the end,
and that heartbeats change no command's time. The ledger is the real one. The library, the receiver and the pipe are models, so `tests/test_leases.py` plays the same cases on real processes.

Its check of takeovers once failed wrongly. A holder had rightly been displaced during a pause, and a restore put it on record again while its program was still at that command.
Only a holder's first displacement counts now. And in one of 4,000 seeds a heartbeat decided a race within one tick, between the program's read and the news of a lease.
Both outcomes were safe. The read and the program now each run until they rest, and 4,000 seeds pass.

Seven bugs were planted in the ledger, and it finds six:

| Planted | What failed |
|---|---|
| The lease is never kept | A healthy holder lapsed |
| The reader is not asked while the pipe is full | No gateway went on |
| A new holder closes no line | No gateway went on |
| Any new token closes the lines | A confirmation passed an undone command |
| A restart raises no doubt | A confirmation passed an undone command. The first version missed that, since its successors fenced the plant only by doing the command |
| The lease is kept only for open lines, and not for those that wait | Nothing. It showed only as a race within one tick, which the model no longer plays |
| A heartbeat restarts the time limit | No gateway went on |

## The cost

Seconds for 100,000 messages of 1 KB, as the least and most of three alternating runs of test builds, on four cores of a machine with a load of 60. The load makes them rough.

| Read | 2c3666fd | Now |
|---|---|---|
| lasting lines, into `cat` | 0.23 to 0.29 | 0.28 to 0.32 |
| `--max-age`, into `cat` | 4.2 to 5.9 | 2.8 to 6.8 |
| `--exclusive --exec` | 13.6 to 16.3 | 12.8 to 16.3 |
| the same with `--batch 1000` | 2.2 | 2.1 to 2.4 |
| lasting lines, `--exec` | 0.63 to 0.80 | 0.61 to 0.77 |
