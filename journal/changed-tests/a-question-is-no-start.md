# A question for an end is no start

| test | why it was wrong | what replaced it |
|---|---|---|
| `a_consumer_that_closes_before_its_first_fetch_has_chosen...` in `newcomers.rs` | it demanded the guess that [skipped records](../bugs/kafka-group-that-looks-at-the-end-skips.md) | `a_question_without_a_fetch_is_no_choice_whoever_closes`: the same three plays, and none may give a start |
| `forked-child-of-a-threaded-program-crashes.py` | its case is [mended](../bugs/forked-child-of-a-threaded-program-crashes.md), and has a test in `tests/test_forks.py` | the case that is left, still expected to fail |
