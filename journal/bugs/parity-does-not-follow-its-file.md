# A file that was set aside, renamed or away lost its parity

**Found by** a reading of the code, beside a related bug.

## How it showed

Messages in a file with one bad block could be read until a cut set it aside, and were then missing from the salvage. A file that was out of the folder for one start came back without its parity.

## Cause

A cut removed the parity, and each start removed all parity that had no sealed segment of the same name.

## Fix

Parity gets each further name that its file gets, and what is set aside is read through it. Parity without a file stays until the low watermark has passed it.

## Test

`what_is_set_aside_keeps_its_parity...`, `the_parity_of_a_file_that_is_away...` and `a_version_that_gets_another_name_keeps_its_parity` in `log/tests/parity.rs`.

## Cost

An operator who moves an `.aside` file away has to move its parity too, or that stays until pruning passes it.
