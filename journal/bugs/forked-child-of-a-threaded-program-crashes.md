# A forked child of a Python program with many threads crashed

**Mended for good** by [building the client on the Rust one](../python-on-rust.md), which runs nothing in a child. The
cases under "What stayed open" are now tests in `tests/test_forks.py`. The rest of this file is about grpcio.

**Found by** independent tests of the clients. [The small stacks](forked-children-abort-beside-waiting-readers.md) made it likelier in some runs, and brought a second crash.

## How it showed

- The parent had open clients and 30 idle threads. Its children ran a short thread, and then made their own producers. 21 of 140 died of SIGSEGV.
- With no fork at all, some of a program's own threads got a stack of 1 MiB, whatever it had asked for, and overflowed it.

## Cause

When a thread of the child ends, glibc trims its cache of stacks to 40 MiB, and unmaps inherited ones that grpcio still points to.
And `threading.stack_size` holds for the whole process.

## Fix

The library leaves the size alone. A child gives each inherited stack to a thread that ends at once and is never joined, so glibc neither reuses nor unmaps it.
grpcio restarts its own threads before any hook of Python's runs, and they get the youngest stacks. So the parent keeps 24 such threads as decoys, and renews them
at each lasting call and before a fork (`_forks.py`).

Children that died, of 240, in three alternating runs with grpcio 1.86.1 on crowded cores:

| the parent has | cdcd9d7f | small stacks | now |
|---|---|---|---|
| 30 idle threads | 23 | 28 | 0 |
| three waiting readers | 61 | 0 | 0 |
| both | 22 | 43 | 0 |
| three waiting readers, and runs `subprocess` with `group=` | 118 | 0 | 1 |

| option | why not |
|---|---|
| only undo the small stacks | 14 of 80 children aborted beside waiting readers |
| keep them, and hold them in the child | none of 360 died, but programs that never fork would still get small stacks |
| larger stacks instead (not built) | it still overrides what a program sets meanwhile |
| decoys only in the hook before a fork | `subprocess` runs no hooks, and 55 of its 120 children died |
| end all calls at a fork | it starved the parent's heartbeats and hung its signal handlers |

## Two regressions of that fix

An independent test found both, and each has a test about decoys in `tests/test_forks.py`.

- Beside clients of groups, 7 of 131 children aborted. The fork waited for the groups' listeners after the decoys were renewed, and calls began meanwhile. The decoys now come last.
- A program that never forks ran out of threads under `ulimit -v` or `-d`. With either limit there are now no placeholders, and decoys are renewed one by one, so there are never twice as many.

## Test

`test_a_child_of_many_threads_keeps_the_stacks...`, `test_the_size_of_the_programs_own_stacks_is_left_alone` and `test_no_child_aborts_beside_waiting_readers` in `tests/test_forks.py`.

## Cost

24 stacks' worth of address space that is hardly touched, 192 MiB by default. Each lasting call and each fork starts as many threads.

## What stayed open

- The placeholders have the default size, and Python cannot read a program's own without resetting it. With 1 or 4 MiB set, 16 of 400 children died, against 102 of 400 on cdcd9d7f.
  `tests/open_bugs/clients/forked-child-of-a-threaded-program-crashes.py` now shows that case, and is expected to fail.
- Under `ulimit -v` or `-d`, children are as unprotected as on cdcd9d7f: 9 of 159 aborted. The small stacks covered that. `LIMITED` in `tests/test_forks.py` is expected to fail.
- `subprocess` with `group=` runs no hooks, and short calls renew no decoys. Beside a busy gateway, 17 of 274 of its children died in an independent test. That is worse than with the small stacks (1 of 244),
  and better than on cdcd9d7f (135 of 319). No fix was tried. `subprocess-aborts-beside-a-busy-gateway.py` is expected to fail, though it showed only one abort in 400.
- Two of some 4,000 children of `subprocess` with `group=` aborted beside idle clients, and none of 7,200 with `close_fds=False`. So did one of 360 with the small stacks, apparently after the child had closed the files under grpcio's restarted threads.
  Neither one core nor a slow `exec` made that repeat, so it has no test.
