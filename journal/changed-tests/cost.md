# Tests changed with the work on CPU

| test | why | successor |
|---|---|---|
| `one_hung_thread_of_two_is_found_and_an_idle_one_is_not` | Deleted with what it tested. The clients' threads shared their tasks, so one could answer for another that hung | None is needed: each thread now has tasks of its own, and the watch asks each |
