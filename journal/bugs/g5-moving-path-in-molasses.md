# G5: neither layer follows a moving path under `molasses` (open)

## How it showed

One path among 30 relays is honest at a time, for 6 s. The others serve probes and floods, and carry data as slowly as they may. 2% of the path is saved, with gaps of 25 s (simulated).

## Cause

The gang's answers keep the fast router from the honest path. The guarantee needs 20 s or more to climb on a path, and by then it has moved.

## Fix

None yet. Judging both layers ([G1](g1-unjudged-guarantee.md)) mended moving paths under `sinkhole` and left this one as it was. It needs the same last resort as [G4](g4-stolen-keys.md).

## Test

`a_path_that_moves_among_molasses_is_followed` in `sim/tests/progress/gangs.rs` is expected to fail.

## Cost

None so far.
