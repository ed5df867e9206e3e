# The oldest message and pruning

`test_the_oldest_follows_pruning_and_needs_no_sender` in `tests/test_starts.py` began its reader on an empty log, and demanded that it passes over messages that were sent later.
That is [the bug](../bugs/oldest-follows-pruning-without-a-bound.md). Its reader now begins on a log with messages, and must follow pruning within those, which a named reader bounds. A new test demands a refusal beyond them.
