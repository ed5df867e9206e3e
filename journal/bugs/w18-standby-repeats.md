# W18: a standby repeated the whole stream

**Mended.** An exclusive reader begins after what its name has confirmed, and only the receiver's data folder knew that. If the last holder died with that disk, the standby silently began at position 1, or at the backup's.
In one storm it repeated 792, 1,459, 1,888 and 4,129 commands. A mere failover repeated up to 39 at 100 a second, since members pass on confirmations only as far as their snapshots.

| option | verdict |
|---|---|
| Refuse the name until an operator sets its position | The receiver cannot tell the last holder from an earlier one. So every lost disk would stop the consumer, even one that is alive and has a store |
| Sync each confirmation to the anchor, or to the group's log | Exact for a crash and a failover, but it puts a sync beside each commit, and a lost site still repeats all |
| Put them in the list of refused readers, which both ends keep | Its version has 32 bits, and each change would raise `one_copy` |
| Answer `Confirm` only once the sender has it | A consumer that confirms each command would get through 25 a second, and none while the sender is away |
| **Send the sender a copy, without waiting** | Chosen, and the only one built |

**The fix** is `backfill/confirmations.rs`. The sender's folder had the register already, with the stamps that tie it to one history, so nothing stored changes.
No lease is granted before the receiver has taken in that copy. The same storm then repeated at most 2, which had not been confirmed.

At first the receiver asked for the copy in each session. The answer could wait behind a whole backlog, so the sender's status now says whether one is coming.
Those items also changed the course of `a_reader_that_seldom_confirms_*`, which stood at a full receiver with no session. That looks like the known stall with small segments, but I did not prove it.

**Cost.** While a named reader confirms, one short item crosses the mesh each way in each round trip. That was not measured.

**What is left.** If the holder and the receiver fail together, what was confirmed in the last one and a half round trips is repeated. If the receiver's disk is lost too, so is what was confirmed while the sender was away.

The tests are `a_standby_repeats_nothing_*` in `crates/scree/tests/plain/gateways.rs`.
