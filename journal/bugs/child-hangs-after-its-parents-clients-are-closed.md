# A forked child hung although its parent had closed its clients

**Found by** a failure of `test_a_child_makes_its_own_clients_once_those_of_its_parent_are_closed`.

**How it showed.** On busy cores, 17 of 747 children hung in their own clients.

**Cause.** `close` does not wait for a client's threads, so one could still be inside grpcio at the fork.

**Fix.** If no client is open, a fork waits up to 2 s for those threads. None of 821 children hung, side by side with those above.

**Test.** `test_no_thread_of_a_closed_client_is_left_at_a_fork`.
