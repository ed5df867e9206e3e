# Where evidence is kept

**In short.** Each convicted relay adds an *exclusion*, with its evidence, to a list at the sender, and the adversary
decides how fast that grows. The list went through three designs. It is now kept whole on disk, in numbered volumes that
are each written twice, and only the newest cases are in memory.

A *term* is how long an exclusion lasts. It doubles with each offence of the same relay.

The list of exclusions began as one value in a *register*, a small file that is kept in two copies, with all evidence
inside it, held twice in memory and rewritten whole at each change. A review pointed out that the adversary decides how
fast it grows. [A long run](soak.md) then showed the size: 288 exclusions after 340 s of `corvane` made 353 KB, so each
new one of 1.2 KB cost a write of 706 KB, beside the stream's syncs.

| option | what speaks against it |
|---|---|
| a file for each exclusion | A sync of the folder each time, and the log's start lists that folder. |
| the stream's log, under other names | It mends damage from the other endpoint, which does not have this list. |
| one file that only grows | The register outlived a flipped bit. This would not, and could not tell one from a torn tail. |
| two such files, written one after the other | Two syncs for each batch, as before. **Chosen.** |

The options were weighed, not timed. An append now writes the new entries alone, and memory holds some 150 bytes for
each exclusion, whatever the size of its evidence. A start still reads both files through, to check and mend them.

An entry that is intact in neither copy is a torn tail if only one file reaches that far, and damage otherwise. That
holds only if the second copy never runs ahead, so after a failed append the second is cut back first.

## Letting old cases go

At 600 relays the doubling terms slow the list down. At 200,000 there is always a fresh relay to convict, so it grew for
ever. Dropping the oldest entries outright would leave a day-long term in force with its evidence gone. So there were
two archives, written in turn: when one had 16,384 cases it took over the other's running terms, and the other was
cleared.

## Keeping them after all

That was the wrong thing to bound. `/exclusions` is promised to list every exclusion, and an adversary could flush the
evidence against one relay by having others convicted. Memory and the time to start need a bound. The disk does not: a
case takes 2.5 KB, beside 3.5 TB of messages a day.

| option | what speaks against it |
|---|---|
| one archive, with no index in memory | Each start reads all of it, so restarts would slow down over the years. |
| SQLite | It would go round the `Disk` on which power cuts are tested, and add C code to every relay's program. |
| the place on disk as the evidence's id | The id is logged before the case is stored, and a viewer could name any offset. |
| numbered volumes of 16,384 cases | An old case's evidence takes a search through the volumes. **Chosen**, again without timing. |

Memory holds the last two volumes and the running terms. A start reads those two, and older ones only as far back as the
longest term reaches, which is a day. `/exclusions` is written out a volume at a time. One price remains: an offence
that is no longer in memory can earn a second term, and the doubling starts again for such a relay.

On a folder filled with 327,680 old cases, in one run on a busy machine, the sender started in 0.16 s and 22 MB. The
whole list took 1.6 s, four viewers at once raised its memory to 32 MB, and the oldest evidence took 1.0 s to find.
