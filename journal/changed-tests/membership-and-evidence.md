# Withdrawn keys, forks and evidence

| test | why it was changed | what it demands now |
|---|---|---|
| `an_endpoint_that_is_restored_whole_trusts_no_key_that_was_retired_since` | It was expected to fail, and ran no neighbour, so nothing could pass it. | Its successor restores a receiver beside a running thief and a late neighbour, and demands that nothing is stored. |
| `they_outlast_its_whole_machine_too` | It was expected to fail. Its cases were of a mesh with another root key, which the receiver must refuse. It also gave the copy no time. | A real case of this mesh. It waits for the copy and for its return, and compares the evidence byte for byte as well. |
| `a_fork_of_issues_without_digests_brings_no_key_back` | It gave `restate` only the log, and then asked an endpoint that has only a charter. `/membership` gives that charter, and only its bytes can be named. | `restate` gets both. The same 0 and 7 takers. |
| `a_charter_can_follow_an_unpublished_undo_and_restate_without_digests` | It was expected to fail. Nothing can tell that case from a fork. | A refusal that names the remedy, and that both remedies work. |
| `a_fork_of_issues_without_digests_brings_no_relay_back` | It was expected to fail. | The same refusal, also by hand and for a fork that 0.4.0 signs, and that a sound offline CA is taken. |
| `an_endpoint_goes_on_under_an_undo_without_a_digest_only_if_it_has_run_under_it` | The refusal has other words. | The same refusal. |

## Second reading

By somebody who wrote none of it. **Accepted, and one is tightened.** The restored receiver's test looked at its log in the instant that it had the change, before it hears what the thief has sent meanwhile. It now looks 3 s later.
It fails with 0.5.0. `a_fork_of_issues_without_digests_brings_no_key_back` demands the same of a fork, and one more file of the operator, as the manual says.
