# Messages that only the receiver kept passed for redundant

**Found by** a reading of the code, beside a related bug.

## How it showed

With `keep_bytes` at the sender alone, the status answered that redundancy was intact, and the manual's steps for replacing the receiver's disk lost all that the sender had pruned.

## Cause

Nothing compared the two low watermarks.

## Fix

Beside a single receiver, the status names those positions and answers that redundancy is not intact. `scree scan` at the sender, which is the first of those steps, fails. The status still exits with 0, since a warning would never end and would hide all others.

## Test

`what_only_a_single_receiver_keeps_is_named...` in `plain/verdicts.rs`.

## Cost

With such limits, `scree_redundancy_intact` is 0 and the scan at the sender exits with 1 for as long as they differ.
