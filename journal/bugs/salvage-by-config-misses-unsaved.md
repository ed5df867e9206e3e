# `scree salvage --config` missed a stopped sender's unsaved messages

**Found by** an independent test of the runbooks.

**How it showed.** At a replaced sender with two accepted messages, it said "These files have no message that may be unsaved", and exited with 0.

**Cause.** `--config` read only the `.aside` files, which a sender makes only while it runs.

**Fix.** Unless a process has locked the data folder, that and the anchor are read too.

**Test.** `the_config_of_a_stopped_sender_stands_for_its_data_folder_and_its_anchor` in `crates/scree/tests/plain/salvage.rs`.

**Cost.** A replaced sender that still runs, and has yet to hear of that, must be stopped first.
