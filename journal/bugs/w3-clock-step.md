# W3: `keep_seconds` deleted messages that were seconds old

**Found by** the review of 96a3072.

## How it showed

With a limit of a day, a wall clock that was two days ahead for 2 s deleted every sealed segment. A file that went missing counted as expired, and was
not refilled. After an outage longer than the limit, the sender pruned the backlog as soon as it was saved, and raised the receiver's floor too.

## Cause

A segment's age was the wall clock less its file's date, and endless if the file was gone. At the sender that date is when a message was accepted.

## Fix

No wall clock and no file's date is read, and `Disk` no longer offers one, so the trial has no clock to step. Each end counts how long it has run, over all its starts, and notes by that time when positions were saved
(`store/ages.rs`). The register is written often after a start and once a minute later on, so short lives add up. Whatever goes wrong with it makes the log younger.

The wall clock does not even get a veto: a file that is dated in the future would then never be pruned.

## Test

In `recovery/pruning.rs`: `a_leap_of_the_clocks...`, `a_missing_file...` and `a_backlog_ages...`. With real processes, `files_that_are_dated_long_ago_are_not_pruned`.
Each failed without the fix. `ends_that_restart_twice_a_second...` and `damaged_ages...` guard the new register, and the trial now checks that nothing is pruned early.

## Cost

A new register of 4 KB, `ages`, and two more syncs a minute. Messages are kept longer by the time that the end was down, and by up to 2% for the register's coarseness
(a tenth if the limit was set only later). A folder from before this fix starts at age zero, so it can grow to twice `keep_seconds` once, unless `keep_bytes` is set too.

**Attacked.** The three scripts that showed it pass. The register was read for ways to overstate an age (restores, adoptions, pauses, a lost copy), and none was found.
