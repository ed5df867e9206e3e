# A graceful stop of a busy read killed the daemons of finished commands

- **Found by** an independent test of the readers.
- **How it showed.** A read without a lease got SIGTERM while commands waited. Its program finished the one in hand and exited with 0. A service that an earlier command had started was killed.
- **Cause.** Without a lease, waiting lines go into the pipe at once, and each counted as in hand.
- **Fix.** A program without a lease that answers a signal by exiting with 0 has ended in good order, and what it has started is spared. Counting the bytes in the pipe would not do, since most programs read ahead.
- **Test.** `test_and_that_of_a_busy_read_without_a_lease_if_its_program_succeeds` in `tests/test_leases.py`.
- **Cost.** Such a program must end its own helpers before it exits with 0. Exclusive reads are as strict as before.
