# What the fixes of format 5 cost

cdcd9d7f against c1caf628, in three alternating runs on a machine of 32 cores, built without LTO. Each bug's file has the costs of its own fix, and [the changelog](../CHANGELOG.md) those in availability.

    bench/play --seed 120901 'failover --seconds 25'

| `failover` | median wait, ms | p99, ms | longest wait, ms | cores |
|---|---|---|---|---|
| cdcd9d7f | 54-67 | 167-208 | 326-358 | 14.2-15.9 |
| c1caf628 | 53-65 | 219-243 | 329-371 | 14.3-15.7 |

All held the full rate, with no violation. The p99 is higher in each pair of runs, and the cause was not traced.
