# One read at a time in a pipe

**The problem.** `scree read` [takes lines back](the-last-nine.md#lines-in-a-pipe) out of a pipe, and has a second process, the sentry, for when it cannot. Two faults of that were known from reading. Mending them turned up two more,
and an independent test on real processes found four. A pipe has no positions, so all come from steps that could be cut in two, or from bytes that were taken for the wrong line.

| Fault | Found by | Now |
|---|---|---|
| After SIGKILL, a late sentry took an equal line of the next read | Reading | A claim on the pipe |
| Two reads shared a pipe, and one's take-back reordered the other's lines, in 3 of 8 rounds | The test | The same |
| Killed at a write of `reopen` behind `open`, with `re` read, the rest passed for `open` | Reading | No write may leave that doubt |
| Killed between emptying the pipe and writing the rest of a begun line back, the read lost that rest | Reading | A siding |
| A kill could cut the write of the sentry's orders | Reading | Two places for the list. It has no test |
| A hung standard error held a judged line until 3 s past its deadline, or left one in the pipe | The test, twice | A thread for the log |
| Stopped between the verdict and the write, the read woke and wrote an expired line, in 1 of 20 stops | The test | It looks at the clock after the briefing, and the sentry answers from then on |

The tests in `tests/test_pipelines.py` hold the read at the very system call, with `strace`. Ten cases failed on the build from before, and pass now.

## The claim

A read locks the pipe for each write, and for as long as it has offers there. The lock is on a write end that it opens anew and shares only with its sentry. So it lasts until both have gone, and the program finds no end of its input in mid-line.
A second lock is a turnstile, without which a read with a backlog would shut out its neighbour. A stopped read whose lease has lapsed is killed if another waits, since that may be its standby.

| Option | Why not (none was built) |
|---|---|
| One lock for a read's whole life | Two streams could no longer go into one program |
| Wait only at the start, and only for a dead read's sentry | It misses a standby that was running already, and the reordering |
| The sentry releases a stopped read's lock | The read would wake and take back its neighbour's equal line |

## Whether the last write has happened

The sentry cannot know, and had chosen the account that explained more lines. With `open` and `reopen`, both explain the same bytes. A write may now follow other offers only if neither last line ends in the other.
The pipe's last line then tells. Otherwise the read takes all back, and writes them at once into the empty pipe. A unit test plays all lists of up to four awkward lines, cut at each byte.

| Option | Why not (none was built) |
|---|---|
| Splice the lines in from a second pipe, whose content would tell | Each splice takes one of 256 slots, so a batch of 1,000 lines that come singly would not fit |
| Write only into an empty pipe | A slow program would have the whole batch formatted anew for each line that it reads. Now that happens only among equal plain lines |
| The sentry does all writes and take-backs | A round trip for each line, and a stalled sentry would leave lines to go stale beside a healthy read |

## The siding

A take-back moves all that the pipe holds into a second pipe with one `splice`, and the begun line's rest back with another. Wherever a kill comes, the sentry finds those bytes in just one of the two. That pipe is its standard input, which it had anyway.
If the user's pipes are at the kernel's limit, so that the siding cannot grow, the old way serves, with its window.

## A read that is held up

The sentry killed only a read that a signal had stopped, and only with a line in the pipe. It now also kills one whose write is overdue, and after half a second one that sleeps, or that a debugger holds.
It spares one that is only waiting for a core. Killing that too was rejected, since a heartbeat lives for 500 ms, and a busy machine would end healthy reads.
A first form counted the time for which orders were *about* to be due, and killed a healthy read whose lines all expire in turn. That has a test.

The read's words go to a queue that skips nothing, since they name the messages that are left out. The read waits for that queue whenever it has nothing on offer.

## The earlier fix of the race

Commit d9206f27 told the sentry before it let a signal in. That was right, and each other way to the signal did so already. The claim makes it needless among reads. It stays for other programs that write next, and is now in one place.

## What is left

- Another *program* takes no claim. If it writes to the pipe while the read has offers there, or before a dead read's sentry is done, its lines can be reordered or taken.
- A read that is stopped in a write of lasting lines, or while it waits for its turn, holds up another read of that pipe, which says so.
- A stop that ends within the sentry's 50 ms, or another hold-up of under half a second, can make a line that much late.
- Each write costs three more system calls, and each take-back about fifteen. Lines that go singly came at 15,000 a second, against 17,500, and with `--batch 1000` at about 500,000 both ways.
  That is a dev build against the earlier release build, three reads of 50,000 lines each, on a busy host.
