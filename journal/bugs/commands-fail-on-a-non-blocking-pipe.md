# `send` and `read` failed on a non-blocking pipe

- **Found by** an independent test of the commands.
- **How it showed.** Both exited with 1.
- **Cause.** `EAGAIN` was taken for an error.
- **Fix.** They wait for the pipe.
- **Test.** `tests/test_obstacles.py::test_send_waits_on_a_non_blocking_pipe`
- **Cost.** None.
