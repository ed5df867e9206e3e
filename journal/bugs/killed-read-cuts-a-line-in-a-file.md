# `scree read` left half a command in a socket or a file

- **Found by** an independent test of the clients.
- **How it showed.** 13 of 50 kills cut a line in a socket. SIGTERM and a full disk did so in a file, and the next `scree read >>` made one whole line of the half and its own first.
- **Cause.** A write to a socket waits with a part of it written. One to a file stops at the next page once a signal is fatal.
- **Fix.** A socket gets a line only when it has room for all of it. Signals wait while a file is written, and the front of a line that found no room is taken back. A file that ends in mid-line is not appended to.
  SIGKILL can still cut a line in a file: a line must cross pages, and Linux has no append that is whole across them. A second process that writes for the first only moves the target,
  and would go on writing after the next run had looked at the file.
- **Test.** The last three in `tests/test_pipelines.py`. What SIGKILL does is the kernel's doing and a stated limit. Its test checks that the fragment has no newline, and never gets one.
- **Cost.** One more system call or two for each write.
