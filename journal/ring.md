# A second copy of the unsaved batches

**Summary.** The sender keeps each unsaved batch in its anchor too. The ring decides nothing: the anchor's note has the mark of the
last commit, and the hash chain picks the batches out of the ring and the log. [The stream layer](../crates/stream/FORMATS.md#the-anchor) has the rules.

## The problem

An accepted message had one copy. Three open bugs came from that: a lost last segment that passed for a backup
([W7](bugs/w7-deleted-while-down.md)), positions reused beside a receiver that was put back ([W1](bugs/w1-standby-on-a-backup.md)), and a
damaged sender that could only stop ([W6](bugs/w6-early-pruning.md)). A tag and two trailers told damage from backups as far as that can be
done, and the tag listed the folder on the commit's path.

## Which entries count

Only the last was built.

| option | why not |
|---|---|
| A second log | it prunes by deleting files, so all is written twice more: zeros, then batches. It also needs its own ties |
| A fixed ring with serial numbers | each start of a test or a demo writes a window of zeros. Resizing needs a copy, and a mended entry has a new number and an old position |
| Erase torn and abandoned entries | an erasure whose sync fails is seen by the next start, and undone by a power cut |
| Write the ring anew at each start | it needs twice the room just when an outage has filled the disk |
| **Follow the hash chain back from the note** | |

One walk then mends the log from the ring, mends the ring from the log, overrules a dead branch and drops a torn commit. The ring has a segment's
entries, so there is no new decoder. Each life writes under a salt of its own, which lets the batches before a gap be kept too.

The file has blocks because a plain ring that grows when it meets its own tail has no simple bound. Commits are not aligned to sectors: 200,000
commits of one message would take 800 MB.

The log gets the ring's batches only when a session opens. At the start that would make an old folder look damaged, and would write into
a folder that may be the wrong one.

## Syncs

Medians for a commit of 40 KB, in three runs of 500 in turn. A Python script made the calls, on one virtual disk of a busy machine.

| before a batch is sent | ms |
|---|---|
| the log alone, which is the floor | 0.45-0.51 |
| before: the log, then the note | 0.92-1.08 |
| log, ring and note in series | 1.66-1.78 |
| **the three side by side** | 1.23-1.33 |

The guess was that three syncs side by side would cost little more than one. On one shared disk they do not, and a commit is 0.3 ms slower
than before. Two disks, or one whose sync is mostly latency, should gain; that was not measured. `back_to_back` saved 135,000 to 186,000 messages a second,
against 111,000 to 182,000 before, which is noise. Its ring grew to 21 MB.

A message now waits for four syncs in series before it is output, where it waited for five. The design hoped for three. Each of these would give something up:

| saving | what it loses |
|---|---|
| No note with each commit, or the note inside the ring's file | a read error there would have to stop every start, since nothing says what it hides |
| Accept without the next note | harm to both copies of the last commit would pass for a torn write |
| The receiver's note beside its second sync | [a note ahead of the log](bugs/w1-note-ahead-of-the-log.md) |

## Read errors

The note was one sector, and any failure to read it meant "no note", which let a backup pass for current. So did a torn write. It now has two pairs of pages.
The same mistake was in these places, and is mended:

| where | an error passed for |
|---|---|
| a register with an unreadable first copy and no second | a value never stored |
| a register that may be discarded | damage, so it was deleted |
| the exclusions, if neither copy could be opened | an empty list, which the next append then cut to |
| the listings of the anchor, and of a folder that was mounted late | no later charter; an empty folder |
| the search for the anchor's folder | none there, so another was made or the data folder used |

## Checks

The trial's checker now excuses an accepted message only if the anchor changes. It catches a ring that is not synced in 5 of 200 seeds, and
one that releases a batch early in 8.

A tester removed the note and put an old data folder back. The error advised removing the anchor, and with it an intact ring. It now advises an
overrule, and the ring has its own salt so that it can be read without the note.
