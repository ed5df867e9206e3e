# W2: a dead branch in a restored folder was output

**Found by** the review of 96a3072.

## How it showed

A backup of the sender held accepted messages that the stream had gone on without. Copied over the current folder, it left both ends reporting two
copies, and a later refill served other messages at saved positions. A backup that was taken file by file during a recovery stopped the stream.
A file of another stream in the receiver's folder was output too (N9).

## Cause

A start trusted every file below the checkpoint by its name, and took whichever it met of two that overlap.

## Fix

Each start writes one chain, and its files share half of their salt. The register `ties` says for each start how far its files lead to a signed mark
(`store/extents.rs`). That stays true in any copy [of the same history](w2-history-of-the-ties.md). What the register does not cover is read at the start, and is tied
as soon as one of its marks is a checkpoint's, or is in a tied batch. If the checkpoint passes it first, it is hidden, and refilled like any hole. No file is deleted
for that. Where branches past the checkpoint differ, the start takes one, and the handshake judges it.

Walking the chain down from the end would need no register. But a start would read every segment, and one hole would hide all that precedes it.

## Test

`recovery/mixtures.rs`: the first three failed without the fix. The trial now takes slow and incremental backups, and restores over a folder.

## Cost

A new register, with 12 bytes for each start that still has a file. Two more small syncs for each checkpoint, and before a start's first commit. Speed was measured [with W7](w7-accepted-on-a-kept-disk.md).
A folder without the register is trusted up to its checkpoint, as before, so a dead branch that an earlier version has already let in stays unseen until a refill meets it.

**Attacked.** At the upgrade each old file was trusted up to the checkpoint, also beyond its own end. A longer version of it, put back later, then had its dead tail go into a refill, which stopped the stream
(`a_longer_version...`, which failed). Now it is trusted only as far as it went. The trial no longer drops a slow backup when a clone starts.
An old checkpoint that was restored over a long log [had it all read into memory](s4-restore-over-a-long-log.md).
