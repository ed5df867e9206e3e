# Backups of a running end

**Summary.** `scree backup` copies the data folder in passes, and ends when a start would find the copy whole. The endpoint takes no part.

## The problem

The manual explained restoring, but not how to get a backup. A start survives what `cp` makes of a live folder, but such a copy can miss a file that was being sealed, and nobody learns of that before the day that it is needed.

| Option | Verdict |
|---|---|
| Pause the endpoint's writes | The stream stalls for as long as the last files take |
| Have the endpoint pin its files and stream them | A slow backup then holds back pruning, and can fill the disk. It also gives the admin address all messages |
| Snapshots of the file system | They work, but not every site has them, and nothing checks them |
| **Copy in passes, and try a start on the copy** | Sealed files never change, so each pass takes only what is new. The test of a copy is the code that will open it |

Within a pass the checkpoint is read first and the open files last, which is the reverse of the order in which they are written. A member's register of notes [follows even those](bugs/backup-of-a-busy-member-fails.md). A pass counts only if no open file was sealed under it.

The anchor is left out. A backup of it could only be used to restore it, which would hide that the stream had gone further.

A manifest lists the files, with a digest of each but the sealed ones. Those are checked by their records' checksums and by the hash chain, which must pass through the checkpoint.

## Checks

Twelve backups of single ends and members, on three cores and a disk in memory, were all whole while 55,000 to 118,000 messages of 1 KB were saved each second, and 150 MiB kept. Each took 1.5 to 5.5 s.

## Costs and limits

- Each backup is a full copy, and is then read once. It is not throttled, and its effect on the stream's waits was not measured.
- A folder with a hole gives a backup with that hole. The command keeps it, names the positions, and exits with 1.
- A single end's anchor has the Kafka offsets and the readers' records, so no backup has those.
