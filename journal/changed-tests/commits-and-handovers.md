# Tests that changed with the work on commits and handovers

| test | change | why |
|---|---|---|
| `each_version_is_written_as_it_always_was` | a new digest for `stream` | The verdict has one more flag, for [W17](../bugs/w17-forgotten-demand.md). That version of the wire is not released |
