# A helper outlived its program

**Found by** an independent test of the warden of `scree read --exec`.

**How it showed.** The program exited with 0, as on SIGTERM, while a process that it had started still worked on a line. The read ended, and the
lease with it, so that process could act beside a standby.

**Cause.** The process group was killed only if the program failed, or the read was killed.

**Fix.** It is also killed if a mark is still owed. The test is `a_helper_dies_with_a_program_that_exits_while_a_line_is_in_hand`.
