# `send --valid-for` began to count after an outage

- **Found by** an independent test of the clients.
- **How it showed.** A command valid for 2 s was fresh 12 s later.
- **Cause.** No input was read before the sender had answered.
- **Fix.** Input is read and stamped as it comes.
- **Test.** `tests/test_obstacles.py::test_a_deadline_counts_although_the_sender_is_catching_up`
- **Cost.** Up to 16 MiB or 65,536 lines are held. Lines beyond those are stamped late.
