# Each sealed file has parity

**Summary.** Rot that no scan had reached, and the loss of the other end's disk, lost saved messages. Each sealed segment now has a file of Reed-Solomon
parity, from which its own folder mends it. That takes 3.26% of the disk and about 0.5 s of CPU for each GB, or 2% of a core at the rated load.

## The problem

An independent test zeroed 4 KiB in one file of the receiver, saw two good statuses, and replaced the sender's disk. 99 saved messages were lost.
No status can verify first, since a pass over a week of the rated load takes six days. What the sender has pruned had only one copy anyway.

## The options

| question | option | verdict |
|---|---|---|
| Where | At the end of the segment | half as many files, but backups rely on sealed files never changing, and a cut end takes the parity with it |
| | **In a file of its own** | its name lacks the last position, so it outlasts a cut |
| When | In each commit | it would cover the open file too, at a second write on the commit path |
| | **In the background, newest first** | the file is still cached. A slow stream's file is [sealed within an hour](slow-stream-retention.md) |
| Shape | Groups of 4 MiB | mends a run of 128 KiB |
| | **Columns across the whole file** | the same room mends a run of 2 MiB. One block then takes 64 reads |
| Checks | One in 32 | a page of rot that straddles two blocks of a short file is too much |
| | **Two in 64** | any two blocks, in a file of any length |
| Repair | Note the damage, and mend it in the background | the far end's denial could come first, and readers would hear of a loss. A start would not gain |
| | **In the scanner** | it turns to the parity when it would step over something, so intact files cost nothing, and each record's checksum still decides |
| Rewrite | In place | a bad sector may stay bad, and a backup may have a link to the file |
| | **A copy, checked and renamed** | it needs room for one file, and reads go through the parity until then |

Parity is made only of intact entries. A block with anything else counts as zeros, or restoring a good file would let the parity bring the rot back.

## Room

Counting parity against `keep_bytes` would keep fewer messages than promised. Not counting it could fill a disk that was sized for 0.5.0, below the limit at which
pruning begins. So it gives way: none is made with under four segments of free room, and the newest is removed with under two, or once a write has
found none. A quota does not show in the free room, so parity then stays at its size for an hour. A full anchor removes none, since it may be another disk.

## Measurements

`cargo run -p scree-log --example parity` commits 41 KB each millisecond for 13 s, into growing files on ext4, beside the upkeep. These are runs of the dev profile on three
cores of a Xeon with GFNI, in the order taken. Other work shared the disk, which shows in the tails.

| parity | p50 | p99 | p99.9 | CPU of the upkeep |
|---|---|---|---|---|
| off | 0.84 ms | 10.5 ms | 33 ms | 77 ms |
| on | 0.87 ms | 8.2 ms | 22 ms | 303 ms for 0.40 GB |
| off | 1.19 ms | 14.4 ms | 23 ms | 58 ms |
| on | 0.70 ms | 6.3 ms | 18 ms | 314 ms for 0.47 GB |
| off | 0.67 ms | 4.4 ms | 18 ms | 75 ms |
| on | 0.61 ms | 3.8 ms | 17 ms | 304 ms for 0.47 GB |

Any effect on the commits is below that noise. They share no lock with it during IO, and meet one write of 2 MiB in 1.6 s.

In a profile of the upkeep, the copy out of the page cache took 20%, the two checksums 12% and the two checks 22%. Those are the passes that it cannot do without,
and about a fifth is sealing and evicting, which was there before. So it is within a factor of 1.5 of what this design can reach, and 50 times as fast as the rated load.
Zeroing the scanner's buffer takes 6%, and was left alone. The device gets 33 MB and 15 syncs more for each GB, and as much is read again to check the parity.

## What failed

- With parity on, 24 stories of the simulator failed, since a file of 2 KB has a whole copy. They [run without it](changed-tests/storage.md), hence the setting.
- The encoder took its memory by the length in the file's name. It now demands that the file has that length.

## Read errors in the parity

Rot was called lost while its parity gave read errors. Worse, the keeper could then take that parity for bad, and replace it by one of the damaged file. The mender now tells its scanner how far
read errors have kept it from mending, so both see "unreadable". Returning the error itself was rejected, since it would hide the intact records of the same block.

## What is left

A whole file, three bad blocks in one column, or rot in the open file is still lost together with every other copy. An upgraded log of 24 TB takes a week to get its parity, and the status
shows that only as `bytes_without_parity`. The checks of one segment are in memory, which is 128 MiB if `segment_bytes` is 4 GiB. The folder has twice as many files.
