# W7: accepted messages went from a disk that was kept

**Found by** the review of 96a3072.

## How it showed

Read errors during one start deleted the open segment, and stopped the sender for good. A stray write over the last record and its trailer made `accepted_through` fall,
with no alarm. So did deleting the spare, which also ended pruning. An endpoint whose open segment was deleted or emptied went on reporting two copies (N4).

## Cause

A start sealed or deleted a file on the word of one reading, and stored its doubt. All that vouched for the last commit lay in two adjacent sectors. Nothing checked that
the file being written still had its name.

## Fix

- A file that a start cannot read in full becomes `SALT.unread`, and is neither cut nor deleted. What can be read is used, and each start tries it again.
- The sender writes its trailer a second time, at the end of the file and at least 32 sectors beyond the records. It counts only if the near one is not intact,
  since a copy of a live file reads the end later than the front.
- After each sync and at each tending, the file under the name must be the one being written. If not, it is put back from the open handle. One that was cut or overwritten
  is sealed, so that it shows as damage. A spare that was deleted is dropped, and the folder is listed every 2 s for sealed files that have gone.

## Test

`recovery/accepted.rs`, and `files_that_are_deleted...` in `scrubbing.rs`. Each failed without the fix, but for the one about a copy, which guards the far trailer.

## Cost

No further sync. Each of the sender's writes dirties one more page, and each sync comes with an `open`, two `stat` and two small reads. Against 96a3072, in the optimised debug build on a busy machine,
a commit of 1 KB takes 8 µs more in memory. On the disk, in five runs side by side, its median rose by 14 to 64% at the sender (507 to 596 µs in the middle) and by 5 to 40%
at the receiver. `back_to_back`, with all of the stream's fixes, saved 88,000 messages a second for 101,000: the medians of five such runs, which range from 72,000 to 111,000. The earlier version
would overlook `.unread` files, so [the folder is now format 3](format-3.md). One such file that holds nothing readable stays until an operator deletes it.

Still unseen: stray writes over both trailers.

**Attacked.** A segment that was deleted while the sender was down still went in silence, and is [now missed](w7-deleted-while-down.md). Reading the code for other orders of
torn writes, stale trailers and live copies found nothing.
