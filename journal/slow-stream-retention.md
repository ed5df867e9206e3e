# The limits hold on a slow stream

**Summary.** Only sealed files were pruned, and none was sealed for its age. At one command of 1 KB in 40 s, a message outlasted any `keep_seconds` by a month.
A file is now sealed once it has an eighth of what a limit allows, and the sender's ring is erased behind the low watermark.

## The problem

An independent test set `keep_seconds = 3`, and was still served a message after 60 s. It is now pruned after 10 s. Searching every file of both ends for
a pruned message's bytes then found it in the ring, where a burst stays until a longer one covers it. Spare files are always new zeros, and parity goes with its segment.

## The options

| option | verdict |
|---|---|
| Hide expired messages from readers | the bytes stay on the disk, which is what such a limit is often for |
| Seal a file when its first message expires | its last one lives twice the limit |
| **Seal it after an eighth of the limit, between 10 s and an hour** | eight files at a time. The hour also bounds what has no [parity](local-parity.md) |
| Erase each batch in the ring once it is saved | it doubles the ring's writes on the commit path |
| **Erase only what outlasts its pruning** | a busy ring is overwritten long before, so it costs one entry in a map for each batch |

## The cost

- A full spare for each early file would be 64 MiB of zeros every 10 s at worst, or 580 GB a day (computed). So after an early file, spares have 4 MiB or 16 times
  what it took. A burst then grows up to two files beyond their zeros, as the rated load always does.
- Erasing holds up commits for one read, write and sync of 256 KiB in a tending. After a start it goes once through the whole ring, and only reads what is blank.
- A follower prunes only what its leader has, and their files end in different places. So its copy can last one more eighth.
