# A planned move of the receiver refuses no reader

**The problem.** An independent test moved a receiver by the manual. Its exclusive reader was refused, because the site "was lost or restored". A confirmation is
answered before the sender has its copy, so a new machine could not know that the copy was whole.

**The design.** A single receiver that gets SIGTERM takes no further confirmation, grants no lease, and gives the sender its whole records, with its session and the latest
rollback's id. It waits up to 2 s for the answer. The next receiver takes those records in place of its doubts, so the holder even keeps its place.

They count only if that session was the stream's last, by a sender that has forgotten nothing. A receiver answers no confirmation before it has had a session, so the old machine cannot
have taken one since. Nothing has to be withdrawn, and any crash on the way leaves the old refusal.

| Option | Why not |
|---|---|
| Answer each confirmation only once the sender has it | A round trip of the mesh for each, and none in an outage. |
| Refuse only what the sender knows to have been output | It goes on sending to a receiver that has stopped, and the last receipts may be lost. |
| A flag that the copy is whole, which the next start takes back | The start would have to wait until the sender had synced that. A restart of the sender can also cut the copy's positions to its checkpoint. |
| A command of its own, like `scree drain` | One more step to forget. |

**Tests.** `a_receiver_that_stops_in_good_order...` in `testing/trial/tests/recovery/leases.rs`, and `a_gateway_goes_on_after_a_planned_move_of_the_receiver` on real processes.

**The cost.** A receiver whose names have had a holder stops a round trip later, or 2 s later if the sender is away. A group needs none of this, since its members are replaced one at a time.
One whose members are all replaced at once is still treated as a lost site.
