# Rollbacks and holders have names

**The problem.** Independent tests found three ways in which a gateway skipped, shared or repeated a command. Each time the receiver inferred an
identity from numbers that a restore can bring back.

- A rollback was known by a change in `Reused.last`, which was a position, a count and the leave for plain clients at once. So two rollbacks could look alike.
- A confirmation was a bare position. A rollback cut the receiver's record, and the restored folder, the sender's copy or another member raised it again.
  A gateway that asked for position 1 began at 4.
- Any token between a holder's first and the present one passed for that holder's. After a restore, a successor's did too.

## The design

**A rollback** has a random id, taken from its session's challenge, and a count that only says which of two records is later. The leave is a flag of that id.
Any copy of the same id passes it on, and the sender takes it from each grant. So it outlasts all disks of a receiver group.

**A confirmation** counts beyond the first position that any rollback has touched only if it is known to be from after the latest. The receiver's record is,
since the rollback cuts it. The sender's copy has the id in its key. The folder's copy has no id, so it is cut, and the record alone says where a gateway begins.

**A holder** keeps its token's count through restarts and failovers. The count's upper half rises, and its lower half is random. A token of a later holder than the
record has proves a restore, and its name is treated as after a lost site. Only that name is, or a client with the right to one name could stop the others' gateways.

**A lapse.** If the successor is dead, only the displaced gateway knows of the doubt: its lease ran out with a batch in hand. The library then calls again. A receiver that
has run since it gave the token gives the same one. Any other gives a new generation, and the library resumes from what is unconfirmed of that batch.

| Option | Why not |
|---|---|
| Cut the folder's copy while the name is marked as rolled back | It mends the reported case. The reset ends the mark, and another member or the same backup raises the copy again. |
| Store the holder's last token too | Once the displaced gateway has got a new token, the successor's lies between its first and its last. |
| Begin the count of rollbacks at a number from the epoch | Two rollbacks with the same known end stay alike. |
| Trust a renewal after a lapse | The restored receiver grants it. |
| Resume from the last confirmation after each lapse | A lone gateway that confirms seldom would repeat commands at each restart. |

## What a sweep of restores found

`testing/trial/tests/groups/gateways.rs` plays up to four restores in a row, of folders, anchors or whole machines, at single ends and groups. Its operator does what each refusal
says, and the gateway must then begin right after its store. The old code failed 111 of 400 seeds, in a version without the restores of anchors alone: 108 skips and 3 repeats.

The repeats were those that a check had once seen and not traced. The receiver's machines are restored whole, and the sender group's folders to an earlier session. The sender's old log knows no later
session than the receiver's anchor, so it calls that current, and the confirmations since the image are gone without a refusal. Now a rollback counts the receiver's records as forgotten unless somebody
can vouch for them.

With the ids in place, 2 of 300 seeds still failed, both after anchors had been restored at both ends in turn:

- A recovery epoch came twice, so a log of an abandoned history outranked the labels. A log is now old also if its last session is earlier than a label's.
- A cold receiver group's first session named a rollback, and anchored nothing. The checkpoint that it adopted hid that from the next. The sender now keeps the rollback from that session on.

Of 800 seeds, 2 then showed a fault of the new design. Both anchors went back, and the receiver's current folder had the only later confirmations, which were cut. They still prove nothing,
but a single receiver now counts them as forgotten, so that a standby is refused there. The holder goes on.

## The cost

- The receiver's status had no byte left. The retention limits in it lost six, so a `keep_seconds` of over 136 years means no limit.
- A lone gateway repeats the unconfirmed part of one batch if its lease runs out during that batch and the receiver restarts, or fails over after a new session.
- Some rollbacks at a single receiver take a second reset, as those at a group did.
- Tokens of format 5 name nobody, so they prove no restore. Their holder keeps its place.
- Nothing was added to the path of a message.
