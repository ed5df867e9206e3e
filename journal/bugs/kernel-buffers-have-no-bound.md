# The kernel's send buffers had no common bound (K69)

**Found by** the author of [the fix for closed sockets](c3-closed-sockets.md).

**How it showed.** 48 neighbours that read nothing had a relay leave 64 MB in its kernel, and none was cut off. With all 192 connections it could be 768 MiB.

**Cause.** The bounds counted only what the process held.

**Fix.** After each 4 MiB that it has sent over TCP, a node asks the kernel what each connection holds. Beyond 32 MiB at a relay, or 256 MiB at an endpoint, those whose bytes stay longest are reset, as with the other bounds.
A limit on each socket would have slowed a long link.

**Cost.** One system call for each connection and 4 MiB. What a neighbour leaves behind a gap in a *receive* buffer is still bounded only by `tcp_rmem` and `tcp_mem`.

**Test.** `what_waits_in_the_kernel_has_a_bound_too` in `crates/net/tests/loopback.rs`.

**Attacked,** by reading only. The relay's 32 MiB did not grow with `guarantee_bytes`, which allows a link up to 48 MiB. Linux gives a socket at most 4 MiB by default, so honest links reach the bound only if
more than eight are full at once, or if `tcp_wmem` is raised. One is then reset.

**Sequel.** The bound now grows in step with what a connection may hold, up to fourfold, as the bounds within the process do. The test is `that_bound_grows_with_what_the_operator_lets_a_connection_hold`.
