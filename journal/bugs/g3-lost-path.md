# G3: among scapegoats the guarantee lost its path for a minute

## How it showed

With the fast router off, and a change of membership each second, the ladder carried the stream for 10 s and then nothing for a minute, on about one seed in eight (simulated).

## Cause

The changes of membership had no part in it that I could find. The gang lent a wide path, on which the classes climbed to 10 Gbit/s. Those then failed on the honest path's narrow link, as they should.
But failures are pooled over all classes to steer the search, so that link came to look as bad as any of the gang's. The classes that fit it had too few packets to find it again by their own strikes.

## Fix

A failure of a flow that has carried a load is no longer pooled, and a run of full packets clears the pooled failures of its path. Strikes are as they were, so the proof is untouched.

| | seeds that lose the path |
|---|---|
| before | 1 of the 10 that I played |
| a fair share of the search for each class, so that those that fit search more | 5 of about 20. The fast classes' trials are what maps the gang |
| **both changes above** | 0 of 24. They were not measured apart |

## Test

`nor_do_they_among_scapegoats_on_any_seed` in `testing/sim/tests/scheduled.rs`.
