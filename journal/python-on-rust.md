# The Python client on the Rust one

**In short.** grpcio crashed in forked children and behind nginx, and the package held a second copy of the resend,
lease and leader logic. It now calls `scree-api` through PyO3. The crashes are gone, and a producer is two to three times
as fast. Installing it takes Rust or a wheel, and it no longer runs on Windows.

## The problem

[Forked children](bugs/forked-child-of-a-threaded-program-crashes.md) died although the package kept 24 decoy threads for
their sake, and programs [aborted behind nginx](bugs/python-clients-abort-behind-nginx.md). Both happened inside grpcio,
whose fork handler starts 17 threads in a child that has called nothing. Each fix to a client was also written twice.

## How Python waits

| option | outcome |
|---|---|
| Release the GIL in Rust, and look for signals every so often | Not built. At exit Python 3.11 ends a daemon thread by `pthread_exit` as it takes the GIL back, which unwinds through Rust. A build with `panic = "abort"` cannot survive that. Such a thread can also hold a lock of ours at a fork. |
| Never block in Rust. Return a future whose waker writes to a pipe, and wait in `select.poll` | Chosen. Signals, forks and exit need no code of their own. |

Each wait that blocks has its own pipe, since a signal's handler may wait within another wait. Beyond 64 at once, a
thread looks again every 5 ms, so that hundreds of waiting threads cannot use up the file descriptors.

Each client has one thread and one runtime. There is no fork handler. `Local` refuses and leaks whatever a child has
inherited. The child still has copies of the sockets, so a line now shuts its socket down as it closes. `dated_name` stays in Python, because a child
would repeat the numbers of Rust's generator.

## One message at a time

Rust's reader hands out batches, and picks a confirmation's token by what it has handed out. Python yields single messages,
and confirms from any thread. So the rest of a batch goes back before each confirmation, and whenever the lease is to be checked.
Without that, work that was fenced passed under the next lease's token (`test_work_that_was_fenced_is_not_confirmed...`).

A signal's handler must not lose a message between the library and the `return`. Python runs handlers after each call, but not
after `del`. So Python decodes copies, and takes a message by `del native[position]`.

The first version decoded each message alone, and read 214,000 to 291,000 of 100 bytes a second, against grpcio's 379,000 to
393,000. Portions of 128 brought that back. grpcio grew its window on a long line, so the package asks for 16 MiB in place of the Rust client's 2.

## Building

`cargo build` makes the library, and a checkout's `_native.py` loads the newest one. pip uses the profile `python`, which unwinds.
The release profile cannot, and changing that would change how the daemons die. So a hook stops the client with an `Error`
and, in that profile, parks the thread that has panicked. That leaves the few lines that run on Python's own threads, where a
panic would still end a program that imports a checkout's release build.

## Figures

Messages a second, in three runs each, of the wheel and of c8e918b0's package with grpcio 1.86.1. Client and servers shared three
cores of a busy machine. The mock answers at once. The mesh is c8e918b0's sender, one relay and receiver, on a disk, and its runs alternated.

| | bytes | grpcio | now | µs of the client's CPU, before and now |
|---|---|---|---|---|
| producer, mock | 100 | 207,000-245,000 | 719,000-763,000 | 4.6, 2.5 |
| | 1,000 | 138,000-156,000 | 401,000-483,000 | 6.9, 3.7 |
| | 65,536 | 8,900-9,800 | 20,900-24,700 | 104, 49 |
| producer, mesh | 100 | 188,000-240,000 | 508,000-663,000 | 4.7, 1.8 |
| | 1,000 | 110,000-138,000 | 198,000-217,000 | 6.6, 2.2 |
| | 65,536 | 2,600-3,000 | 2,600-3,400 | 112, 50 |
| reader, mesh | 100 | 352,000-395,000 | 367,000-413,000 | 2.6, 2.6 |
| | 1,000 | 223,000-314,000 | 309,000-368,000 | 4.2, 3.4 |
| | 65,536 | 7,700-9,000 | 7,000-9,100 | 125, 80 |

Five minutes earlier, on a busier machine, the mesh took 152,000-177,000 of 1,000 bytes from the new producer, and 87,000-125,000 from the old.
The mock took 330,000-369,000 and 123,000-126,000. So the mesh's share of the cores is the limit there.
The longest messages were read up to a quarter more slowly than before in those runs. The library fetches a batch only once the last is used up, and reading ahead was not tried.

## Checks

With a panic planted in a reader's task, the dev and the release build both raised `Error`, and another client of the same program went
on. No test keeps that, since the library has no way to panic on request. Two storms with Python producers and gateways held, one of them with groups and TLS.
