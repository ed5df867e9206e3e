# Tests changed for the fresh status

No assertion, limit or seed was removed or loosened.

| test | change |
|---|---|
| `groups::lone_ends_grow_into_groups_under_load_and_then_do_without_their_first_machines` | it waits for a good status at both ends before it kills either first machine, since the receiver's status now misses a member of the sender |
| `groups::every_member_asks_for_certificates_and_rights` | it also runs `scree fleet` as a monitor |
| the drills' `await_two_copies` and `await_full_group` | they go by one `scree status`, and no longer ask each node |
| fuzz `stream` | its seeds have an inquiry, and so another digest |

A second reader compared each with its old form, and found none kinder. The first now kills both first machines at once. The drills
take a disk away on the status's word alone, so a false "OK" now shows as a loss. The warnings that they pass over are all of paths and
clients. In the same file, a lone end that is behind must now answer `UNKNOWN` and not `SERVING`, which is as exact a demand.
