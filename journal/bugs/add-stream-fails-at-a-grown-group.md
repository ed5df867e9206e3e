# `add-stream.yml` stopped halfway at a group that had grown

**Found** by an independent test of the keys and the deployment: it changed two machines, failed at the third, and left `streams_differ`.

**Cause.** A member from `scree member grow` has no config and no `.stream` file at the offline CA.

**Fix.** It gets the declaration and the section of its site's first member, but not the stream's beginning.

A run that had stopped after copying the beginning could not be repeated either, once that endpoint had restarted, since it then reported `stream_left_out`. The playbook now passes over that finding if it names only the new stream.

**Test.** `test_a_stream_is_added_to_a_group_that_has_grown_after_a_run_that_stopped`.
