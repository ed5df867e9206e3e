# Where evidence is kept

The list of exclusions began as one value in a register, with all evidence inside it, held twice in memory and rewritten
whole at each change. A review pointed out that the adversary decides how fast it grows. The soak then showed the size: 288
exclusions after 340 s of `corvane` made 353 KB, so each new one of 1.2 KB cost a write of 706 KB, beside the stream's syncs.

| option | what speaks against it |
|---|---|
| a file for each exclusion | A sync of the folder each time, and the log's start lists that folder. |
| the stream's log, under other names | It mends damage from the other endpoint, which does not have this list. |
| one file that only grows | The register outlived a flipped bit. This would not, and could not tell one from a torn tail. |
| two such files, written one after the other | Two syncs for each batch, as before. **Chosen.** |

The options were weighed, not timed. An append now writes the new entries alone, and memory holds some 150 bytes for each
exclusion, whatever the size of its evidence. A start still reads both files through, to check and mend them.

An entry that is intact in neither copy is a torn tail if only one file reaches that far, and damage otherwise. That holds only
if the second copy never runs ahead, so after a failed append the second is cut back first.

## Letting old cases go

At 600 relays the doubling terms slow the list down. At 200,000 there is always a fresh relay to convict, so it grew for ever.
Dropping the oldest entries outright would leave a day-long term in force with its evidence gone. So there are two archives,
written in turn: when one has 16,384 cases it takes over the other's running terms, and the other is cleared. The price is that
an offence that has been forgotten can earn a second term, and that the doubling starts again for such a relay.
