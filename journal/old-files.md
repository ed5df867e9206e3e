# Old files count only once the hash chain ties them

**Summary.** Formats 1 and 2 have neither seams nor ties. Format 3 believed such files up to the checkpoint, and cut a sender's beyond it.
Both were guesses. Now a start follows the digests down from the checkpoint, hides what it does not reach, and cuts nothing that the seams cannot judge.

## The problem

- A backup that mixed files from both sides of a rollback gave readers abandoned messages ([W2](bugs/w2-history-of-the-ties.md)). Three rounds of heuristics each moved the bug.
- Going back to a sender's folder of format 2 cut off the last copy of some 400 saved messages, since no seam showed them to be shared.

## The options

| option | verdict |
|---|---|
| Believe old ties, with more exceptions | nothing in them names a history, so every rule has a counterexample |
| Read every batch of an old log | a week at the rated load is 24 TB, and its marks alone would take some 50 GB of memory (computed) |
| **Read the first and the last batch of each start's files** | one start writes one chain, so one true mark ties all before it. Old salts are random, so each old file counts as a start |
| Do so at every start, and store nothing | one bad sector at a file's edge would then hide all that precedes it |

## What follows from it

- **Format 3's own guesses are proved again.** They are the ties at positions without a seam. The result goes into a new register, `ties.proven`, so an upgrade overwrites nothing.
  It also has the checkpoint's digest, since two histories without seams look alike. The second register, `ties`, is gone, and with it two syncs for each checkpoint.
- **An old confirmation is forgotten,** since it may be of an abandoned history and has no digest. Pruning waits until the reader confirms again, as readers do at each start.
  An old floor stands only as far as files are gone.
- **A gap hides all before it,** and once every other disk has denied the hole, those files are [unproven](unproven-files.md).
  At first they were reported as lost, which [was a bug](bugs/upgrade-hides-intact-messages-before-a-gap.md), and then served on trust, which [was another](bugs/abandoned-old-files-are-served.md).

## Wrong guesses

- Refilling the oldest hole first would copy a whole hidden log, and could fill the disk. The last hidden file of a hole now goes first.
- That was not enough with a gap at each end: one end had begun on the whole log before the other had tied its part. A find at either end now ends the refill that is under way,
  and the far end is told to ask again. In `old_logs_with_gaps_in_different_places...` each end takes at most 3 files of 20.
- Hiding or showing one start's files scanned all segments, which is quadratic when each file is a start. The index now finds them by start and by position.

The tests are in `testing/trial/tests/recovery/upgrades.rs`.
