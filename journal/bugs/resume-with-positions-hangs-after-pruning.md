# A resume with tickets never ended

- **Found by** an independent test of the clients.
- **How it showed.** Both producers blocked amid their repeats.
- **Cause.** Waiting tickets held up the input, and pruned repeats are verified only as a whole.
- **Fix.** Tickets of repeats do not count against the limit.
- **Test.** `tests/test_obstacles.py::test_a_resume_with_tickets_gets_through_pruned_repeats`
- **Cost.** Memory for one ticket per repeat.
