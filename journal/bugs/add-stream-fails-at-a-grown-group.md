# `add-stream.yml` stopped halfway at a group that had grown

**Found** by an independent test of the keys and the deployment: it changed two machines, failed at the third, and left `streams_differ`.

**Cause.** A member from `scree member grow` has no config and no `.stream` file at the offline CA.

**Fix.** It gets the declaration and the section of its site's first member, but not the stream's beginning.

**Test.** `test_a_stream_is_added_to_a_group_that_has_grown`.
