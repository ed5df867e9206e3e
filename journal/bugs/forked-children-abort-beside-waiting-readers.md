# Children that were forked beside waiting Python clients aborted

- **Found by** an independent test of the clients.
- **How it showed.** With grpcio 1.86.1, 1 to 21% of the children died in an assertion (`ev_epoll1_linux.cc:1121`), even those that only exit.
- **Cause.** grpcio skips the fork handler of its poller while any thread waits in there, and each channel with a call under way has such a thread. Its record lies on its stack.
  In the child, the ends of the inherited calls wake those records, whose memory new threads may have by then. That is from grpcio's source; no debugger has shown it.
- **Fix.** A fork ends all calls, waits for those threads, and holds up new calls (`_forks.py`). The calls are then made again at once, on the same connections and under the same lease.
  That replaces the [earlier fix](forked-children-abort-beside-an-open-client.md). 750 of 750 children then worked, against 462 of 500.
  A first version let each call run for four round trips before a fork. With a fork every 20 ms, a distant standby never got its lease. Now 0.75 s of forks that cut
  unanswered calls are followed by a rest of 1 s.
- **Test.** `test_clients_keep_their_lease_and_get_on_between_forks_even_on_a_long_line` in `tests/test_forks.py`.
- **Cost.** Those rests, and a producer's unsaved messages are sent again after each fork. `subprocess` is not affected, unless it has a `preexec_fn`.
