# Tests that changed with the names of rollbacks and holders

| Test | Change | Reason |
|---|---|---|
| `a_rollback_after_the_leave_for_plain_clients...` | No longer expected to fail | The bug is mended. |
| `both_ends_warn_of_a_reader_that_lags_also_after_a_restart` | Its wait goes on while `lag_s` is null | A lag that is unknown is no longer given as 0. The condition that ends the wait is the same. |
| `a_reader_lags_from_when_its_next_message_came...` | The lag of a message from before the start is unknown, and not the 10 s since | That was the bug. |
| `each_version_is_written_as_it_always_was` | A new digest for the stream | Its dialect has changed. |
| The planted `anchors-are-ignored.patch` | Ported | Its line has changed. |

**Checked by an independent test.** All are as strict. The sweep's operator knows what is kept even if the status names no rollback, and so
[missed one that was silent](../attacking-the-receivers-fixes.md). That has a test of its own now.
