# Under attack, honest relays are shown like droppers (open)

**Found by** an independent test of the paths, on real processes.

## How it showed

Among 60 relays under attack, honest neighbours of the sender were shown as avoided for 59% of the time on busy cores, and 16% on free ones.

## Cause

The relays that pass on a false plea are charged for it (`router/missing.rs`), and the status does not tell suspicion from avoidance.
A prior learnt from the mesh showed no gain in one run. Nothing else was tried.

## Test

`tests/open_bugs/paths/siege-names-honest-relays-like-droppers.py` is expected to fail.
