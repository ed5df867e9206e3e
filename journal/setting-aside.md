# Set aside, and delete later

**Summary.** A cut deletes only batches that were never committed. All others are renamed, and judged later against the log.

## The problem

Independent tests made a group delete the last copy of saved messages in six ways. Resets, conflicting appends, snapshots, adoptions
and starts on damaged logs all cut, and each trusted that another copy existed. [Choosing the right log](ranking-logs.md) cannot be
enough, since the right one may turn up after the far end has agreed with another.

## The decision

Every cut states a [reason](../crates/log/src/offcut.rs), and [one chore](../crates/stream/src/store/offcuts.rs) judges the files.

| option | verdict |
|---|---|
| Cut only once the far end has agreed | It may have pruned, and a start cuts on nobody's word |
| Copy what is cut | A full disk could then never follow its leader |
| Keep and report everything | Each member that returns from maintenance gets a snapshot, and would raise an alarm |
| **Rename, with the reason in the name** | It needs no room, and the reason outlasts a crash. A file whose front stays gets a hard link |

A file fills a hole only if its *end* meets a mark of the stream, since a dead branch begins at a true mark too.

**A wrong guess.** The first version took any leader of the same recovery epoch and no lower term as proof that a batch was never
committed. A restored site's first entry inherits just such a term, so an accepted batch was deleted. The test of a returning
folder caught that, and whole ranks are now compared.

## Checks

The simulated disk notes each intact record that a removal or a truncation takes. `testing/group-sim` fails if that was the last copy of
an accepted batch, also after a disaster. The bug `cuts-delete` is planted against that. The trial makes the same check for each accepted message, at single ends and at groups.

## Limits

- A member cannot always know whether a batch was committed. After a cold election, `set_aside` may name one that never was.
- A sender's file whose positions are pruned before it can be compared stays and is reported, though the stream may have had its batches. At first it went with them, and a single sender's went unreported: see [the way in](salvage.md).
- If a file fills a hole that no other disk can, the hole may be reported as lost until the next tending.
