# A stopped program behind a wrapper kept its lease

- **Found by** an independent test of the readers.
- **How it showed.** An idle program under `timeout`, or before `| cat`, got SIGSTOP. Commands then waited, and the standby never took over.
- **Cause.** A wrapper counted as stopped only if it slept in `wait` and all its children were stopped. `timeout` waits for a signal, and `cat` runs.
- **Fix.** With no line in hand, the question is only whether anybody can take the next. So a wait for a signal counts too, and only the children that have the read's pipe for their input matter. With a line in hand the rule is as strict as before.
- **Test.** `test_a_stopped_program_with_nothing_in_hand_makes_way...` in `tests/test_leases.py`.
- **Cost.** None.
