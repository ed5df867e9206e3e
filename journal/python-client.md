# The Python client

**In short.** Operators needed a client that resends and resumes by itself, in the language that their programs use. It
is pure Python on threads, which proved fast enough, and it refuses a producer's name that has been used before, since
that could lose commands in silence. [clients.md](../docs/clients.md) shows how to use it.

It has since been [rebuilt on the Rust client](python-on-rust.md).

**Threads, and pure Python.** Control programs are mostly synchronous, and a wrapper round the Rust crate would need a
compiler or a wheel for each platform. The worry was speed. One producer saved 139,000 messages of 1 KiB a second, on a
mesh without delays, and a reader took 790,000 from the log (one run, grpcio 1.66). The rated load is 40,000, so nothing
more was tried.

**A used name is an error.** The sender skips numbers that it has, so a program that restarts under its old name and
counts from 1 loses its new commands in silence, and is told that they are saved. The obvious cure is to go on from the
sender's count. That is unsafe: the dead run's last request may still be on its way, take the same numbers first, and
turn the new commands into repeats. So the client refuses a used name unless the program says from which number it is
repeating its own stored messages. The Rust producer got the same way to resume, `start_after`.

**The generated code is committed,** from an old generator, so that installing needs no `protoc` and old runtimes work.
A test compares it with what the endpoints serve by reflection.

Writing the second client showed a fault in the first: Rust's `confirm` gave up on an outage that `next_batch` waited
out, which could end `scree read --follow --confirm-as` when the receiver restarted.
