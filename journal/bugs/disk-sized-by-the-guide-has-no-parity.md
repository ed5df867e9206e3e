# A disk of the manual's size had no parity, and a brief full disk barred it for an hour

**Found by** an independent test of storage.

## How it showed

With a window of one log file or less, no file had parity, and the status was 0. Elsewhere, a disk that was full for 3 s had none for an hour, beside ample room.

## Cause

Parity asked for four files of free room, although a log at `keep_bytes` makes its own. And each write that found no room was taken for a quota.

## Fix

The room that parity leaves is what the log may still grow by (`parity/room.rs`). After a full disk it comes back as soon as there is ample room. Only a disk that refuses a write after showing room for 5 s has a quota, and that rest begins at two minutes. The status warns `no_room_for_parity` meanwhile.

## Test

`a_disk_of_the_manuals_size_has_parity...` and `parity_comes_back_as_soon_as...` in `log/tests/parity.rs`.

## Cost

A disk that is too small for its parity now has a lasting warning. The manual's sizing had left out the reserve of up to 16 MiB, which matters with small files, and now has it.
