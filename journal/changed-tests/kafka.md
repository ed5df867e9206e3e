# Tests changed for the offsets' revisions

| test | why | successor |
|---|---|---|
| `test_no_old_offset_comes_from_a_backup_of_the_present_session` | the bug is [mended](../offset-revisions.md) | the same, no longer expected to fail |
| `each_version_is_written_as_it_always_was` | the sender's status has the revision | the same, with the new digest of `stream` |
