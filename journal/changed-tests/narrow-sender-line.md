# Tests changed with the work on full lines

| test | change |
|---|---|
| `the_stream_goes_on_within_a_second_of_the_receivers_return` | nine of its twelve cases have to pass again. The three at 60 s are `so_it_does_after_a_minute`, **which is still expected to fail,** by its third seed. Seeds and limits are as they were |
| `a_narrow_line_that_is_not_stated_is_used` | demands a third again, and is still expected to fail by its gap |
