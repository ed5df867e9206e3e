# A second reading: the limits, the runbooks and the groups

A reader who wrote none of them compared the tests from 218ece08 to f7e63064, and ran nothing. Most are as strict or stricter. These are not.

| Test | What is no longer shown |
|---|---|
| The trial's seeds | [One of 100 is expected to fail](pruned-files-seed.md) |
| The runbook "Upgrade" | If Ansible crashes between two batches, the story checks its messages and ends as an expected failure. Nothing else plays `upgrade.yml` |
| `rollbacks.rs`, and the tunnel's busy line | [One refusal, and 125 kbit/s](look-and-slow-line.md) |
| The two scripts about memory | Their successor is a unit test, which would pass if no endpoint called the trim. [The scripts pass on 32 cores](../limits-at-scale.md), but CI does not play them |
| The other scripts at the limits, in the mesh, and about a NAT, a rebooted member and a starving request | Their successors are simulated or small, and not real processes under load |
| The script about a member's anchor in a salvage | Its successor lists the messages, and does not submit them |

The new variants in `withdrawals.rs` watch for 12 s. The test of the names' budget uses the product's own size of a name.

`a_restored_group_gives_nothing_new...` failed once, since its stolen member did not yet have the first message. It used to get that from the restored ones, which was the hole. The test now waits for that message first, as its siblings do, and demands the same. Nobody else has read this.
