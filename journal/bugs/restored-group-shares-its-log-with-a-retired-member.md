# A restored group shares its stored messages with a member that was retired by hand

**Found by** reading, as the rest of [an earlier fix](restored-end-trusts-a-key-retired-by-hand.md#a-member-of-its-own-group).

**How it showed.** A member was stolen, missed a message, and was replaced by hand. The other two were restored whole. They said `membership_behind`, but elected a leader with the stolen one, which then had that message.
And if the neighbours that knew were silent, the stolen member ended the others' wait for them.

**Cause.** The wait for the neighbours' word held only the mesh. The group's own connections were open from the start, and any one peer could say that the group had had that word.

**A fix that was undone.** It is kept as [a patch](../patches/restored-member-stays-out.patch). A member that runs on copies heeds no frame of its group until its wait is over, which a withdrawal prevents. So it can neither vote nor lead, and nobody gets its log.
It takes the group's word only from more than half of its peers, and passes it on only then. That is more than can have been stolen from a group that went on.

| Option | Why not |
|---|---|
| Shut out the withdrawn member once its withdrawal is shown | It connects before the neighbours answer, and they may be slow |
| Hold only for 3 s, or until any peer vouches | The stolen member vouches |

**Attacked, and undone.** It closed the hole, but an independent test found three ways in which healthy groups then stopped for good beside one dead relay, each after members had been moved with `cp -a`:

- After a move of the whole group, the newest charter at a majority gave no leader. A cold election needs all three, and the third heeded no frames.
- After a move of both followers, each had only one informant, though the leader had never stopped.
- Followers that had once been moved never passed the group's word on, so a member that was moved later never rejoined.

Under attack some neighbour is always silent, and a move is routine. The hole takes a stolen member, a withdrawal by hand and a restore of the others from before it, and gives away only what was stored.

**Still open, with a fix left to try:** the patch, with a member that ceases to count as restored once it has been informed, and that takes a running leader's word. `nor_anything_that_it_has_stored` in
`crates/scree/tests/plain/withdrawals.rs` is expected to fail.
