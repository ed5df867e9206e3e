# `deploy.yml` succeeded with a node that did not run, and started stopped ones

**Found** by an independent test of the keys and the deployment: with `data = "/srv/scree"` it exited with 0, and the receiver restarted for ever. By reading, it also started a sender that an evacuation had stopped.

**Cause.** It asked systemd to start every node, and took that for success.

**Fix.** It starts a node only while the file `unstarted` from its enrolment is there. It and `upgrade.yml` fail unless one process of each node lasts and takes calls.

**Cost.** Two seconds for each node. A stopped node must be left out with `--limit`.

**Test.** `test_a_playbook_succeeds_only_if_its_nodes_run_and_starts_none_that_was_stopped`.
