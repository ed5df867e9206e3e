# `systemctl reload` skipped a revocation beside a broken file

**Found by** an independent test of the deployment files.

**Cause.** The units ran `scree check` before they sent SIGHUP, and systemd stops at the first command that fails. The program takes whatever is valid, and the wrapper undid that.

**Fix.** The signal goes first. The check still fails the command, so the operator learns of the file. The playbooks run `scree check` only before a start, which a broken file would fail anyway.

**Test.** `test_a_broken_file_fails_the_reload_of_a_unit_and_the_node_takes_the_rest` in `tests/test_deployment.py`.
