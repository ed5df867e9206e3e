# S8: exclusions that were deleted under a running endpoint kept it from starting again

**Found by** the check of the promises, as a lead. It was shown only on a simulated disk.

## How it showed

Both files were deleted, and a relay was then convicted. The next start called the files damaged, and refused.

## Cause

The new value was written at its old offset, behind a gap in both copies.

## Fix

An append that finds both gone first fills their place with a value that is never shown.

## Test

`what_is_added_after_the_files_were_deleted_is_found` in `log/tests/archive.rs`, which failed without the fix.

## Cost

An earlier program cannot read such a file. The deleted evidence stays lost.

## Sequel

A tester of the fix deleted one copy and then the other, with a conviction after each. An append now makes a missing copy from the other (`the_copies_can_be_deleted_one_after_the_other`, which failed before).

**Attacked.** With real processes, both files were deleted twice between convictions and the sender started again, which it did not before the fix.

**Attacked.** With the copies deleted one after the other, the sender now started again and listed all three exclusions (one run).
