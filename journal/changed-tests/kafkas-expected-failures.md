# Kafka's expected failures are back

- `test_a_send_that_sleeps_through_the_probe_is_not_overtaken` had been replaced by a narrower test. It is back beside that one, as an expected failure.
- `test_a_group_stays_where_it_has_committed_if_another_joins_while_librdkafkas_question_is_on_the_way` had come to allow a replay with its long delay. That replay is now an expected failure, and anything else still fails the test.
- The bare client asks for offsets in version 1, so its list of passing errors has `NETWORK_EXCEPTION` in place of `OFFSET_NOT_AVAILABLE`.
