# `scree send` failed in the background, and at a full pipe that does not block

- **Found by** an independent test of the clients.
- **How it showed.** After Ctrl-Z and `bg`, it ended with an input error instead of waiting for `fg`. With `--positions`, it ended once a non-blocking pipe was full. Both failed aloud.
- **Cause.** The fix for half lines blocked every signal in the thread that reads the input, and a read with SIGTTIN blocked fails. Only `scree read` waited for room in its output.
- **Fix.** SIGTTIN stays open, and all commands print as `scree read` does.
- **Test.** `test_a_send_in_the_background_waits_for_its_terminal` and the one before it, in `tests/test_pipelines.py`. Both failed without the fix.
- **Cost.** A few more system calls for each position that is printed, which were not timed.
