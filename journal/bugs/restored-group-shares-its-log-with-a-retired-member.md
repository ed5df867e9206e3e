# A restored group shares its stored messages with a member that was retired by hand

**Found by** reading, as the rest of [an earlier fix](restored-end-trusts-a-key-retired-by-hand.md#a-member-of-its-own-group).

**How it showed.** A member was stolen, missed a message, and was replaced by hand. The other two were restored whole. They said `membership_behind`, but elected a leader with the stolen one, which then had that message.
And if the neighbours that knew were silent, the stolen member ended the others' wait for them.

**Cause.** The wait for the neighbours' word held only the mesh. The group's own connections were open from the start, and any one peer could say that the group had had that word.

**The first fix.** A member that runs on copies heeded no frame of its group until its wait is over, which a withdrawal prevents. So it could neither vote nor lead, and nobody got its log.
It took the group's word only from more than half of its peers, and passed it on only then. That is more than can have been stolen from a group that went on.

| Option | Why not |
|---|---|
| Shut out the withdrawn member once its withdrawal is shown | It connects before the neighbours answer, and they may be slow |
| Hold only for 3 s, or until any peer vouches | The stolen member vouches |

**Attacked, and undone.** It closed the hole, but an independent test found three ways in which healthy groups then stopped for good beside one dead relay, each after members had been moved with `cp -a`:

- After a move of the whole group, the newest charter at a majority gave no leader. A cold election needs all three, and the third heeded no frames.
- After a move of both followers, each had only one informant, though the leader had never stopped.
- Followers that had once been moved never passed the group's word on, so a member that was moved later never rejoined.

Under attack some neighbour is always silent, and a move is routine. The hole takes a stolen member, a withdrawal by hand and a restore of the others from before it, and gives away only what was stored.

**The second fix.** Such a member still heeds no frame until its wait is over. There are now two words that end its wait for silent neighbours, and neither outweighs a withdrawal that a neighbour shows.

| Word | Who has it | How many are needed |
|---|---|---|
| A leader was informed | Each member that has run under that leader, or has been told so since | One |
| This member is informed | Any whose own wait is over, so also a stolen one that was switched on | More than half of the peers |

A stolen machine that has restarted cannot come by the first, since nobody elects it.

**Tests,** in `crates/scree/tests/plain/withdrawals.rs`. `nor_anything_that_it_has_stored` and the next two failed without the fix. The three moves are
`a_group_that_is_moved_beside_a_dead_neighbour...` and `members_that_are_moved_beside_a_dead_neighbour...`.

**Cost.** A moved member rejoins 3 s later. A group that is moved whole beside a dead relay needs the newest charter at a majority, where one member was enough, and has no leader until then.
So does a moved majority whose other members have restarted. There is one new message between members, which 0.6.0 drops.

**What remains.** If every neighbour that knows is silent for 3 s, a stolen member that has never stopped, or that lies, still ends the wait. The others then see exactly what they see after a move of both
followers beside a dead relay, so no rule can stop the one and let the other go on. `nor_if_they_are_silent_and_it_has_never_stopped` is expected to fail. A restore that passes for a restart is not held either.
