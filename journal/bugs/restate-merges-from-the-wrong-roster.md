# `restate` brought a removed relay back

**Found by** an independent test of the operator's tools.

## How it showed

It did so after the backup had been copied over the offline CA's folder, and after a first `restate` with an older file.

## Cause

The merge's base was wrong. In the first case it was a roster left in `history/` that the offline CA did not build on.
In the second it was too old, since the true one was the mesh's and had not been kept.

## Fix

A base must lie in the lineage of both sides. The rosters that `restate` takes over are kept, as
`history/merged-*.json`.

## Test

`restate_brings_back_no_relay_beside_leftovers_or_after_an_older_file` in `crates/scree/tests/plain/forks.rs`.

## Cost

One more file for each log or charter that is taken over.
