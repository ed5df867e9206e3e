# Rot was not mended beside a member that had missed an election

**Found by** the model of restores, and then shown by a story.

**How it showed.** One member of three was down with an entry that the others replaced. They accepted more, and then rotted as the site lost power.
The first member won the cold election. The accepted messages were named and set aside, though each had an intact copy.

**Cause.** A voter was ranked by what preceded its damage, and its stranded entries did not follow that candidate's end.

**Fix.** Such a voter first tells the candidate where the later terms began in its damaged log (`crates/group/src/terms.rs`). The candidate sets aside what those contradict,
which no leader can have committed, and takes nothing that they contradict. The stranded entries then fit.

| Option | Verdict |
|---|---|
| Damaged members mend each other | It fails if both are damaged in one place, of which only the third has a copy |
| Offer only the first entry of the next term | With three terms, the logs can part before that entry |
| Drop whatever the terms contradict | The model found a loss: a damaged dead tail cut a better log. So a log is cut only if its end is outranked |

**Tests.** `nor_beside_a_leader_that_has_died_with_a_batch_that_the_others_replaced` in `testing/trial/tests/groups/wrong_folders.rs` failed without the fix.
`rot_is_mended_beside_a_member_that_has_missed_an_election` in `crates/group/tests/model` was an expected failure with two terms, and now holds with three.

**Cost.** One more message between members. The dead batch is reported as set aside, until an operator removes its file.
