# What a folder cannot prove is refused

**Summary.** A hidden file before a gap was served if it was of format 1 or 2, and called lost if it was later. Both were guesses, and each had its bug.
Such a file is now *unproven*: kept, spared by pruning, and refused to readers with that word. `scree vouch` takes it on an operator's word.

## The problem

The hash chain cannot cross a gap, and formats 1 to 3 did not record which history a file was of. A true file and an abandoned history's can
then have the same bytes but for a digest that nobody can compute. Serving both [gave a wrong answer](bugs/abandoned-old-files-are-served.md), and
hiding both [called intact messages lost](bugs/unproven-last-copy-is-called-lost.md). Two tests were expected to fail, one for each.

## The options

| option | verdict |
|---|---|
| More rules for the trust | three rounds each moved the bug |
| Stop the stream until an operator answers | it halts live commands for old history |
| Hold pruning at the first such file | the disk fills while nobody looks |
| Treat it as a read error, which is neither lost nor served | it names a false cause, is asked for every 5 s, and makes a leader yield |
| An order in the stopped end's folder | a refusal would come only at the next start, and in a log |
| **A state of its own, and an order to the running end** | chosen |

## How it works

- The rule goes by what is known, and not by format, since a later folder that has lost its verified extents is in the same place.
- The writer epochs still prove what they can, now also at a follower. They can also *refute* a file, whose positions are then lost as before.
- A denial says when unproven files are its cause, to peers and to the far end. Otherwise a receiver on a new disk would call them lost.
- The checks that guarded the trust now guard the order. Files that 0.5.0 has trusted stay in the verified extents, and so still count.
- The order takes one folder's files. The others backfill from it, since two folders could contradict each other.

## Wrong guesses

- **Sparing every hidden file in a gap.** Pruning passed a dead branch while its backfill was under way, and left it "unproven" for good. Two seeds of the trial
  found that. A file is now spared only once every other disk has denied it, or from the first if it is of format 1 or 2.
- **Finding the spared files anew at each start.** Below the low watermark every dead branch lies in a gap. So a register names them.
- **Going by the positions that are not verified.** A cut had set the file aside, and they stayed. It goes by the files.

## The cost

Whoever upgrades a folder from before 0.4.0 that already has a gap must run one command, or its readers are refused before that gap.
Pruning waits at a later format's hidden file until every disk has answered. If the far end prunes past it first, or the disk is full, it is spared unasked, and so a dead branch can stay unproven.
Moving unproven files out needs a restart, and the far end hears of that at a follower only in its next session.
