# A restored group shared its stored messages with a member that was retired by hand

**Found by** reading, as the rest of [an earlier fix](restored-end-trusts-a-key-retired-by-hand.md#a-member-of-its-own-group).

**How it showed.** A member was stolen, missed a message, and was replaced by hand. The other two were restored whole. They said `membership_behind`, but elected a leader with the stolen one, which then had that message.
And if the neighbours that knew were silent, the stolen member ended the others' wait for them.

**Cause.** The wait for the neighbours' word held only the mesh. The group's own connections were open from the start, and any one peer could say that the group had had that word.

**Fix.** A member that runs on copies heeds no frame of its group until its wait is over, which a withdrawal prevents. So it can neither vote nor lead, and nobody gets its log.
It takes the group's word only from more than half of its peers, and passes it on only then. That is more than can have been stolen from a group that went on.

| Option | Why not |
|---|---|
| Shut out the withdrawn member once its withdrawal is shown | It connects before the neighbours answer, and they may be slow |
| Hold only for 3 s, or until any peer vouches | The stolen member vouches |

**Tests.** `nor_anything_that_it_has_stored`, `nor_does_it_give_up_on_silent_neighbours_at_that_members_word` and `a_restored_member_gives_up_on_a_dead_neighbour_at_the_word_of_both_others`, in `crates/scree/tests/plain/withdrawals.rs`.

**Cost.** A group that is restored whole has no leader for its first 3 s. Beside a dead neighbour it has none until a majority has been given the newest charter, where the leader alone was enough.

**What remains.** Members that boot from snapshots do not know that they were restored, and still share their logs. That is [the open hole of any endpoint](restored-endpoint-trusts-a-retired-key.md).
A member that has not been told of the withdrawal can also pass the stolen one's word on.
