# S4, sequel: a start failed when the disk's quota was used up

**Found by** a developer, while working on a related bug.

## How it showed

A receiver in doubt would not start on a disk whose quota was used up, though it starts on one that is full. So it could not prune either.

## Cause

A start does without three writes on a full disk: the doubt's name, the ties, and the mending of a register's second copy. Each knew a full disk by `ENOSPC` alone, and not by `EDQUOT`.

## Fix

One function, `is_full`, says what a full disk is.

## Test

`a_receiver_in_doubt_starts_with_its_quota_used_up` in `recovery/backups.rs`, which failed without the fix. The quota is simulated.

## Cost

None.

**Attacked.** A real receiver that was killed in a write started with `EDQUOT` injected for new files and for growth. It took a confirmation and pruned. No real quota was tried.
