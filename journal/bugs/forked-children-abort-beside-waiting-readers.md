# Children that were forked beside waiting Python clients aborted

- **Found by** an independent test of the clients.
- **How it showed.** With grpcio 1.86.1, 1 to 21% of the children died in an assertion (`ev_epoll1_linux.cc:1121`), even those that only exit.
- **Cause.** grpcio skips the fork handler of its poller while any thread waits in there, and each channel with a call under way has such a thread. Its record lies on its stack.
  In the child, the ends of the inherited calls wake those records, whose memory new threads may have by then. That is from grpcio's source; no debugger has shown it.
- **Fix.** [The child holds on to those stacks.](forked-child-of-a-threaded-program-crashes.md)
- **An earlier fix,** which that replaced. Those threads got stacks of 1 MiB, and a child's own slightly larger ones. The C library then gave none of them to a new thread.
  3,000 of 3,000 children worked, against 462 of 500. With a step of whole pages,
  3 children of 1,500 still aborted, since a new record had the address of an old one.
- **Tried and undone.** A fork ended all calls, and they were made again. No child aborted. But an independent test found that frequent forks starved heartbeats, narrow lines
  and reads to the end, and that handlers of signals hung in the hook. Each cure was another guess.
- **Test.** `test_no_child_aborts_beside_waiting_readers` in `tests/test_forks.py` failed six times of six without it.
- **Cost.** It is given with the fix.
