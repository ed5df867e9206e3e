# Four expected failures of the groups

## Rollbacks

In `testing/trial/tests/groups/anchors.rs`, for [the confirmations that a rollback took back](../bugs/rollback-at-a-receiver-group-takes-back-confirmations.md).

| Was | Is |
|---|---|
| `so_does_a_second_rollback` | `a_standby_repeats_nothing_after_a_second_rollback` |
| `a_rollback_keeps_the_confirmations_since_a_groups_backup` | `nor_what_was_confirmed_since_a_groups_backup` |

The steps are the same. The old tests demanded that the stored confirmation survives, and called anything else a repeat. In the second, no disk has it any more.
The new ones ask for the lease: a standby must begin after all that was confirmed, or be refused with exactly the positions in doubt, and a gateway whose store is past them must be served.
So they accept a refusal, which the old ones did not. Both fail on the old code.

## Two seeds

Seed 920257 stopped showing [its needless stop](../bugs/true-folders-stop-after-a-failed-anchor.md) after these fixes, none of which mends it. That test, and the one for
[seed 910002](../bugs/first-session-demands-bookmarks-needlessly.md), are now written stories that try the fault at a range of moments. Both are still expected to fail, with the same stop and the same demand.

A second reader accepted all four: as strict against repeats, kinder in that a refusal passes, and no longer hanging on a draw.
