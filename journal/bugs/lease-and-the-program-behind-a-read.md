# The lease of `scree read` did not always follow its program

**Found by** an independent test of the clients. cdcd9d7f and c8e918b0 have both cases.

**It ends too soon.** Without `--follow`, the read exits once its last line is taken. A second run got that unconfirmed command while the first program still worked on it for 3 s.

No fix was built, since none can serve every program. The read learns that a line is done only when the next is taken, and there is no next. It could close its output and keep the lease until the line is confirmed,
or until nobody has the pipe open. But a program that waits for the exit before it acts, as with `$(scree read ...)` or `subprocess.run`, would then hang in the first case, and lose the lease before its work in the second.
The marks carry a fencing token, so a plant that checks it refuses the earlier holder.

**It lasts too long.** Node.js gives a child a socket where others give a pipe. The read sees neither what has been taken from a socket nor who has its other end, so a gateway that was stopped with SIGSTOP
kept the lease for the 15 s of the test. No fix was tried. `SIOCOUTQ` and the kernel's socket diagnostics could tell both for a Unix socket.

**Both are [mended](../answering-for-each-line.md).** The read keeps its lease until the last line is confirmed, and fails if its program has closed the pipe without that. It refuses a socket, and `--exec` needs none.
The tests are `test_a_read_to_the_end_keeps_its_lease...`, the two after it, and `test_and_from_one_that_is_frozen_behind_a_socket`.
