# `scree read` answers for each line until it is done

## The problem

Two wrong answers needed no fault. A shell loop read a command 1.1 s after its deadline, because the line was judged when it was written.
And two exclusive pipelines both carried out one command, because the first read exited, and lost its lease, when its last line was taken.
A third case was a loss: a program that read in cycles got a burst so slowly that commands expired, and the read went on and exited with 0.

## Wrong guesses

- *No writer can take a line back.* It can open its own pipe for reading through `/proc`, and one read empties that with no other in between.
  Whole lines are withdrawn, and the tail of a line that a shell has begun is written again.
- *A program's pace can be estimated.* Three rules were tried in [the bug's file](bugs/lines-go-stale-in-a-pipe.md), and each was beaten.
  A program that buffers its input and is slow makes the same system calls as one that reads in cycles and is quick. The first must get one line, and the second all.

## The options

| Option | Outcome |
|---|---|
| Fill the pipe, and withdraw what expires | Not built. It is exact for a shell, but Python and awk read kilobytes at once and act on them late. |
| One line at a time, always | Exact, but a cyclic reader gets one line in a cycle. |
| One line, unless the program names its `--batch` | Chosen. Where nothing was named and a message expires for being held back, plain output stops with an error. |
| A detached process that keeps the lease after the exit | Not built. Without a bound it blocks the standby for good, and with one it is the same bug, with exit code 0. |
| Close the output, and keep the lease until the last line is confirmed | Chosen. It fails `$(scree read --exclusive)` before the work begins. |

Only a program's own answer tells when a line is done. `--exec` gets those, so it can also end a hung program, and needs no socket.

A pipe wakes its writer only when it was full. So it is shrunk to one page while it holds single lines, and is then full with any line.
A read end that stayed open would hide the program's exit, so the read keeps an `O_PATH` descriptor and opens an end only for a moment.

## The cost

Seconds for messages of 1 KB, as the least and most of three runs. The builds were optimised test builds, on three cores of a machine with a load of 70.
Each exclusive read includes a wait of 1.5 s for its lease. `apply` is `stdbuf -oL cut -f1`.

| Mode | 10 before | 10 now | 200,000 before | 200,000 now |
|---|---|---|---|---|
| lasting lines, into `cat` | 0.04 to 0.05 | 0.04 to 0.05 | 0.72 to 0.95 | 0.56 to 0.79 |
| lasting lines, into `/dev/null` | 0.03 to 0.04 | 0.03 to 0.04 | 0.60 to 0.62 | 0.49 to 0.79 |
| `--json`, into `cat` | 0.04 to 0.05 | 0.04 | 1.0 to 1.5 | 1.1 to 1.3 |
| `--max-age`, into `/dev/null` | 0.04 | 0.04 | 0.65 to 0.70 | 0.61 to 0.73 |
| `--max-age`, into `cat` | 0.04 to 0.05 | 0.04 | 0.54 to 0.89 | **1.4 to 2.1** |
| the same with `--batch 1000` | | 0.03 | | 0.65 to 1.0 |
| `--exclusive`, `apply`, `scree confirm` | 1.6 | 1.6 | 5.0 to 7.6 | 5.8 to 6.1 |
| the same with `--batch 1000` | | 1.6 | | 3.8 to 4.5 |
| `--exclusive --exec apply` | | 1.6 | | 10.8 to 13.1 |
| the same with `--batch 1000` | | 1.6 | | 3.2 to 4.1 |
| lasting lines, `--exec apply` | | 0.02 to 0.04 | | 1.5 |

A program that sleeps for 20 ms after each read gets 50 lines a second until it names a batch.

## What remains

- A filter between the read and the program holds lines that nobody can take back. Without `--follow` it also closes the pipe early, so an exclusive read fails if a command then takes over 1.5 s.
- A read that gets SIGKILL or SIGSTOP leaves its line in the pipe. Other signals wait until that is withdrawn. SIGKILL in the microseconds between a withdrawal and the return of a tail would cut that line.
- A program that loses its lease finishes what it has in hand. The fencing token is for that.

## A read that is killed

After SIGKILL of a read, the program of `--exec` worked on beside the standby. The read now starts a second process, which holds a pipe from it, and kills the program's group when that pipe ends.
The kernel's parent-death signal reaches only the child, and not what a script has started. `O_ASYNC` with `F_SETSIG` would need no process, but unsafe code. Neither was built.
A program that has left its process group, or whose warden is killed first, still escapes.
