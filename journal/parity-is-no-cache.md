# Parity is no cache

**Summary.** For a file that has rotted, its parity is part of the last copy. So parity goes only with its file, or once the device has just given that file
whole without it. This replaces "Room" in [the first design](local-parity.md).

## The problem

Independent tests lost messages in four ways that came from one view, that parity can be dropped and made again at will. It was deleted from under a rotten file, was left
useless after a backfill, and was never made on a disk of the manual's size or for an hour after a full one. The status was 0 each time.

## The options

| question | option | verdict |
|---|---|---|
| Which parity may go | Any but that of a file known to be flawed | the flag is in memory, and a start makes way before it has read anything |
| | Keep the flag on disk | it needs room on a full disk, and knows nothing of rot that has not been read |
| | **That of a file which has just been read whole** | it reads 31 bytes for each that it frees, but needs no state |
| How much room it leaves | Two and four files, always | a log at `keep_bytes` has only one or two to spare by the manual |
| | None, until a write fails | a disk that was sized without parity would fail a write at each new file |
| | **What the log may still grow by** | up to two files before any goes, and up to four before any is made, so the two never take turns |
| After a full disk | An hour's rest | right only for a quota |
| | No rest if the disk shows no room | the room may be back before the failure is seen |
| | **A rest that ample room ends, unless the disk showed room all along** | it begins at two minutes, and grows fourfold with each repeat |
| Lasting damage | Write the file anew without it | it needs room for a whole file |
| | **New parity, once other segments hold those positions** | it must cover the blocks on the edges of the damage too, since intact records share them |
| Short files | A third check | half as much parity again, at every length that needs it |
| | **One more column, where the arithmetic asks for it** | long files keep their parity as it is |

## What is left

A file whose damage no backfill brings keeps its weak parity, and counts in `bytes_without_parity`. Parity that has made way is no protection, and the status says so.
