# Which log wins a cold election

**Summary.** A log keeps the term and index that it had before a cold election, as its *rank*, until it is renewed in a recovery
epoch. Elections compare that first.

## The problem

Raft prefers the higher last term. Empty disks can win any number of terms among themselves, and then
[beat the only true log](bugs/newest-folder-is-wiped-when-it-is-put-back.md).

| option | verdict |
|---|---|
| Ask the far end before voting | Only a leader can ask |
| Prefer the longest log | It may be one that the stream went on without |
| Reset nobody without the far end's word | The winner may need that member to commit its first entry |
| **Count only terms in which batches could be taken** | Nothing was accepted in the others, so nothing accepted is lost with them |

The rank is part of each point, so snapshots carry it. A new kind of entry sets it. The cold elections in a log of format 4 count as
they always did, since members whose snapshots lie on either side of one must still work out the same points.

A single end's folder that becomes a member's is ranked by its generation and its last position. So a backup at a new member loses
to the original.

## Limits

- Notes that were committed without a recovery epoch can be lost to a better log. An operator then repeats an overrule.
- A better log takes over only while all members run. Otherwise it is [set aside](setting-aside.md) once the far end has agreed.
