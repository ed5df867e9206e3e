# G5: neither layer followed a moving path under `molasses`

**Found by** the review of 96a3072.

## How it showed

One path among 30 relays is honest at a time, for 6 s. The others serve probes and floods, and carry data as slowly as they may. 2% of the path was saved, with gaps of 25 s (simulated).

## Cause

The gang's answers keep the fast router from the honest path. The guarantee needs 20 s or more to climb on a path, and by then it has moved.

## Fix

The same last resort as for [G4](g4-stolen-keys.md). It searches for nothing. Each link is asked twice a second what it has, so a healed relay is fed within a second, whatever it had claimed.

A first version measured a link's round trip anew each time that the neighbour pleaded a loss. A leech's link then grew a long queue, which was still there when it was healed, and 23% was saved. A feed now lets its link drain first.

## Test

`a_path_that_moves_among_molasses_is_followed` in `sim/tests/progress/gangs.rs` failed without the fix. The next test there has the gang leech too.

## Cost

As for G4, and shared lines are open in the same way.

**Attacked.** With real processes: a path that moves every 5 s among 12 relays that play `molasses` with `stuff`, `leech` or `replay`, for 300 s, twice, with a fault at an endpoint or a relay every 8 to 40 s. No answer was wrong, and something was saved at least every 25 s.
The share was not judged. The attacks that worked are [with G4](g4-stolen-keys.md#attacks-on-the-fix).
