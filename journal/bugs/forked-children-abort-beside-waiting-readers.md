# Children that are forked beside waiting Python clients abort (open)

- **Found by** an independent test of the clients.
- **How it showed.** With grpcio 1.86.1, 1 to 21% of the children died in an assertion (`ev_epoll1_linux.cc:1121`), even those that only exit.
- **Cause.** By inference: grpcio's handler for a fork fails in the child if several of the parent's threads were waiting in its poller.
- **Fix.** None was built. The [earlier fix](forked-children-abort-beside-an-open-client.md) ends only the threads that watch for a leader. To end
  all would cancel every read and renewal at each fork, so a parent that forks often would lose its lease. Close the clients first, or spawn.
- **Test.** `tests/open_bugs/clients/forked-children-abort-beside-waiting-readers.py` is expected to fail.
- **Cost.** None.
