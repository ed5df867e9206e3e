# A relay that restarts takes an old charter (open)

## How it showed

It was read in the code, and then tried: with its earlier charter put back, a restarted relay runs under it, and so trusts keys that were
retired since.

## Cause

A relay writes nothing, so it remembers no serial across a restart.

## Fix

None. A note of the serial would have to lie in the relay's own folder, and whoever can put the charter back there can remove the note, or
replace the root key. The endpoints do remember their serial, and refuse a retired key all the same.

## Test

`membership::a_relay_that_restarts_refuses_an_old_charter` in `crates/scree/tests/plain` is expected to fail.

## Cost

None.
