# A name's fresh checksums expired with its oldest

**Found by** an independent test of storage.

## How it showed

Under both limits and after a restart, a resume at a message of 23 s was `UNVERIFIABLE`, with `keep_seconds = 60`.

## Cause

The register knew only where a name's oldest run was, and forgot the whole name once that expired.

## Fix

Under `keep_seconds` it has the place of each run, and forgets only the front.

## Test

`a_names_fresh_checksums_outlast_its_expired_ones` in `recovery/repeats.rs`.

## Cost

The register can be twice as large under `keep_seconds`. It is part of format 7, and what format 6 has stored still expires as a whole.
