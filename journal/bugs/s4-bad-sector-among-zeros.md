# S4, sequel: a bad sector among a record's zeros kept an endpoint from starting

**Found by** the trial, on new seeds.

## How it showed

In seed 9712144 a log could not be opened, with an I/O error. Every later start would have failed alike.

## Cause

A start takes a bad sector for zeros, so a record that has only zeros there is intact. If nothing vouches for that record, the start writes it again, and read it for that
without allowing for bad sectors.

## Fix

It writes again all but the sectors that cannot be read. Those are not in the page cache, which is the only reason for the write.

## Test

`a_receiver_starts_with_a_bad_sector_among_the_zeros...` in `recovery/damage.rs`, which failed without the fix.

## Cost

None.

**Attacked.** A real receiver was killed in the write of 40,000 zeros, and three of those sectors were made to fail by injected errors. It started twice, and gave the message intact.
