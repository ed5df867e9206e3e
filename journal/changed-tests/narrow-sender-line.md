# Tests changed with the work on full lines

| test | change |
|---|---|
| `the_stream_goes_on_within_a_second_of_the_receivers_return` | its six cases at 20 s have to pass again. The six at 35 and 60 s are `so_it_does_after_a_long_pause`, **which is still expected to fail.** Seeds and limits are as they were |
| `a_narrow_line_that_is_not_stated_is_used` | demands a third again, and is still expected to fail by its gap |
