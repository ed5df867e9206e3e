# What the fixes of format 5 cost

cdcd9d7f against 7778dee0, in three alternating runs on a machine of 32 cores, built without LTO. Each bug's file has the costs of its own fix, and [the changelog](../CHANGELOG.md) those in availability.

    bench/play --seed 41101 'corvane --seconds 20' 'field --seconds 20' 'failover --seconds 25'

| | median wait, ms | p99, ms | longest wait, ms | cores |
|---|---|---|---|---|
| `corvane`, cdcd9d7f | 45-48 | 52-64 | 62-121 | 10.5-11.1 |
| `corvane`, 7778dee0 | 46-47 | 53-56 | 61-111 | 10.6-11.8 |
| `field`, cdcd9d7f | 63-67 | 74-78 | 85-96 | 11.8-13.2 |
| `field`, 7778dee0 | 62-65 | 73-76 | 86-99 | 12.2-13.4 |
| `failover`, cdcd9d7f | 54-59 | 272-345 | 393-424 | 14.0-15.0 |
| `failover`, 7778dee0 | 53-62 | 170-327 | 269-449 | 13.5-15.2 |

All held the full rate, with no violation, and every pair of ranges overlaps. The three workloads together took 4 s longer, outside their loads. On the three earlier seeds below, `failover` was slower in each pair.
Nothing was changed to mend that, so this one seed does not show that the cost has gone.

## Earlier in the round

The same way against 13c4454c:

    bench/play --seed 120901 'failover --seconds 25'

| `failover` | median wait, ms | p99, ms | longest wait, ms | cores |
|---|---|---|---|---|
| cdcd9d7f | 54-67 | 167-208 | 326-358 | 14.2-15.9 |
| 13c4454c | 53-65 | 219-243 | 329-371 | 14.3-15.7 |

The p99 is higher in each pair of runs, and the cause was not traced. The same way against 746a64e1:

    bench/play --seed 120902 'corvane --seconds 20' 'field --seconds 20'

| | median wait, ms | p99, ms | cores |
|---|---|---|---|
| `corvane`, cdcd9d7f | 45-47 | 52-60 | 10.2-10.5 |
| `corvane`, 746a64e1 | 47-48 | 55-59 | 10.2-10.8 |
| `field`, cdcd9d7f | 62-66 | 77-99 | 12.2-12.8 |
| `field`, 746a64e1 | 63-65 | 73-85 | 11.7-11.9 |

All these runs held the full rate, with no violation.

With the later fixes, among them the sync that a group now takes before it accepts, the same way against 1216e22c:

    bench/play --seed 9102 'corvane --seconds 20' 'field --seconds 20' 'failover --seconds 25'

| | median wait, ms | p99, ms | longest wait, ms | cores |
|---|---|---|---|---|
| `corvane`, cdcd9d7f | 44-46 | 52-54 | 60-88 | 10.5-11.1 |
| `corvane`, 1216e22c | 44-47 | 54-62 | 80-114 | 11.2-12.0 |
| `field`, cdcd9d7f | 63 | 75-101 | 83-151 | 12.2-12.8 |
| `field`, 1216e22c | 62-64 | 74-87 | 86-167 | 12.3-13.0 |
| `failover`, cdcd9d7f | 52-55 | 326-387 | 475-557 | 13.8-15.2 |
| `failover`, 1216e22c | 54-57 | 397-568 | 529-763 | 14.4-14.9 |

These held the full rate too, with no violation. In each pair, `corvane` takes about 0.8 cores more, and its p99 and that of `failover` are higher. Neither was traced.

With the fixes of the links, the search and the router, the same way on seed 9104 against d690d511:

| | median wait, ms | p99, ms | longest wait, ms | cores |
|---|---|---|---|---|
| `corvane`, cdcd9d7f | 45-48 | 52-57 | 63-81 | 10.4-11.9 |
| `corvane`, d690d511 | 46-47 | 54-55 | 65-74 | 11.3-11.8 |
| `field`, cdcd9d7f | 61-66 | 74-79 | 92-105 | 12.6-13.3 |
| `field`, d690d511 | 62-63 | 74-79 | 85-141 | 12.5-13.6 |
| `failover`, cdcd9d7f | 51-56 | 256-330 | 442-502 | 13.8-15.3 |
| `failover`, d690d511 | 54-59 | 328-425 | 515-610 | 15.1-16.0 |

All held the full rate, with no violation. The longest wait in `failover` is 50 to 170 ms longer in each pair.

**The status is good later after a start,** since each file must open first. With a week's 369,000 files that took 39 s in two runs, against 3 s in one of cdcd9d7f. With 44 files it took 3.4 s, against 0.4.
Those runs of `long-log-slows-stream` shared their cores with the whole test suite. Its own demand, on the mean wait, failed in the first. In the second it held, while cdcd9d7f failed it. So it has no verdict.

**An upgrade** from cdcd9d7f kept everything in six cases, for single ends and groups. The stream waits while the ends' versions differ. That check was ported to expect the refusal of exclusive readers after a whole receiver group is restored.
