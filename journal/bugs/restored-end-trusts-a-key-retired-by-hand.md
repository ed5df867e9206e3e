# A restored end trusted a key that was retired by hand

**Found by** an independent test of access and keys.

**How it showed.** The sender's key was withdrawn by installing charters. The receiver was restored whole, and put out a command under the old key with status 0, although an honest neighbour had the new charter and answered at once.

**Cause.** A neighbour told only how far its log went, and a charter that is installed by hand is in no log.

**Fix.** On calls with an endpoint, both sides also name their serials. A node whose charter is later than its log brings that charter to the endpoint, by a call of its own, as it would the log. If it lacks a key of the other end, a start is held,
and a running endpoint reports `membership_behind`. An unproved claim costs a start 20 s, like one about the log.

| Option | Why not |
|---|---|
| The charter in the callee's answer | Any stranger could download a relay's neighbours and their addresses |
| A short statement of the ends' keys in each charter file | Relays of 0.6.0 could not read the file, and charters that are already signed would lack it |
| `scree install` brings the log too | A charter can also be copied into place |
| Stop a running endpoint too | Each rotation by hand would stop the stream between the relay's turn and the endpoint's |

**Tests.** `a_restored_endpoint_takes_nothing_under_a_key_that_was_retired_by_hand` in `crates/scree/tests/plain/withdrawals.rs`, and
`a_neighbour_shows_an_endpoint_a_charter_that_it_has_had_by_hand_and_a_later_fork_does_not_hide_that` in the gossip's simulation.

**Cost.** Two new messages, which earlier versions skip, and 50 bytes on each call of an endpoint. The neighbour must have this version. An endpoint that starts in the middle of a withdrawal by hand waits for its own charter.

## A member of its own group

An independent test of that fix restored two members whose third had been stolen, and replaced by hand. The stolen machine rejoined, and was sent new commands.
Only the other end's keys had been compared, and now both ends' are. The stolen member could also have ended the others' wait, by saying that the group had heard its neighbours. For a member on copied folders
that word now only ends the wait for silent ones. The test is `a_restored_group_gives_nothing_new_to_its_own_member_that_was_retired_by_hand`.

That still left it [the stored messages](restored-group-shares-its-log-with-a-retired-member.md). A member that boots from a snapshot of its disk can still be let go by the stolen one, and then only reports `membership_behind`.

## A regression of that fix

The drill `rotation` stopped: it retires keys by hand in any order, restarts endpoints meanwhile, and demands that the stream move after each step. An endpoint that had only restarted waited for its charter.
A withdrawal that leaves the member another key known to the endpoint now holds only one on copied folders. Any other reports `membership_behind`, and goes on, so one from a snapshot takes the old key until it has its charter.
The test is `the_end_of_a_rotation_by_hand_holds_an_endpoint_that_is_restored_but_none_that_restarts`.
