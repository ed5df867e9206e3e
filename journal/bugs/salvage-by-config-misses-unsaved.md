# `scree salvage --config` missed a stopped sender's unsaved messages

**Found by** an independent test of the runbooks.

**How it showed.** At a replaced sender with two accepted messages, it said "These files have no message that may be unsaved", and exited with 0.

**Cause.** `--config` read only the `.aside` files, which a sender makes only while it runs.

**Fix.** The data folder and the anchor are read too, unless the machine's admin address shows that it is the running sender of `--at`, or follows it.
The first fix asked only whether a process had locked the folder. An independent test then had the same answer from a replaced machine that had booted again.

**Test.** `the_config_of_a_stopped_sender_stands_for_its_data_folder_and_its_anchor` and `so_does_that_of_a_sender_whose_process_runs_without_serving_the_stream` in `crates/scree/tests/plain/salvage.rs`.

**Cost.** If the admin address cannot be asked, as when it is a wildcard under TLS, a log is read while it is written. That can fail, or warn of a torn end.
