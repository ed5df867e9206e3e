# Three expected failures of the Kafka front end

- `test_a_start_is_learnt_though_the_receiver_restarts_just_before_the_first_fetch` had a connection that was no member make the group's calls, and demanded offset 5 within the same generation.
  An outsider's calls [must not count](../bugs/kafka-group-gets-a-neighbours-start.md). `test_nothing_is_skipped_if_the_receiver_restarts_just_before_the_first_fetch` has the same fault with a true member,
  then lets the stream grow and the group start again. It demands offset 5 if the member asked on its own connection, and otherwise a refusal that names both ends. That second demand is for a stop, where the old one was for progress.
  A second reader found it as strict against skips, but weaker in that. So the demand for progress stays as an expected failure. The next two and `PASSING` were found no kinder.
- `test_a_failed_record_is_remembered_across_a_restart` now also loses the data folder, and runs at a group too.
- The search after a clock step has moved to `tests/test_kafka_times.py`, as the first of its cases.

Two tests of the first version of that fix asserted what an independent test then showed to be [bugs](../bugs/kafka-group-without-a-commit-skips.md): an old end for a group that chooses again, and no offset
for a member that asks again. They now demand a true end with a refused fetch, and the member's start.

`PASSING` in `tests/test_kafka_protocol.py` has OFFSET_NOT_AVAILABLE in place of LEADER_NOT_AVAILABLE, which is [no longer sent](../bugs/time-search-in-an-outage-skips-everything.md).

A second reader found the test of a group that chooses again as strict against skips, though it now demands a stop. That of a member that asks again is less strict: within its generation, it
can now be told a neighbour's start. Its other lost demand, a refusal after readers at both ends, has its own test again.
