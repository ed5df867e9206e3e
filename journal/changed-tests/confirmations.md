# Tests changed for the sender's copy of the confirmations

| test | why | successor |
|---|---|---|
| `each_version_is_written_as_it_always_was` | the sender's status has one more flag, and there is one more kind of item | the same, with the new digest of `stream` |
