# A reload succeeded without the node having seen the config

**Found** by an independent test of the keys and the deployment: an edited copy of `/etc/scree/sender` was moved into place, the reload exited with 0, and the revoked producer's command was saved.

**Cause.** The exit code was that of `kill` and of a check in a new sandbox. Nobody asked the node, which had the old folder bound. So it was also 0 before the node had
read anything, when the node refused a change such as turning TLS on, and when a setting needed a restart.

**Fix.** `scree reload` waits for the node's own answer, which names the folder that it has read. `scree-reloader@` first binds an endpoint's new folder in the place of the old.
Binding it on top failed if the old one had been deleted. Showing the endpoint all of `/etc/scree` would have shown it other nodes' keys.

**Cost.** A reload fails if a setting needs a restart. A relay whose folder was swapped fails its reloads until it is restarted. A process of 0.6.0 under the new unit reloads, but the command fails after 45 s.

**Tests.** `test_a_reload_takes_a_folder_that_was_put_in_the_place_of_the_config`, `test_a_reload_fails_unless_the_node_has_taken_the_config_that_the_operator_sees`.
