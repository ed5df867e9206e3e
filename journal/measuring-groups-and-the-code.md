# What groups and the code across paths measure

**Summary.** On `field` the p99 has fallen from 300-408 ms to 123-184, where the target is 63. `calm` and `corvane` are no faster, and `corvane` takes more cores. Failovers meet their targets in single runs, and handovers do not.

All timed runs had a virtual machine of 32 hyperthreads, and none had a violation.

## In turn with 5d7c667

    bench/audit --seed 66201 'calm --seconds 12' 'corvane --seconds 20' field

Seeds 66201 to 66203. The host took 0.4 cores from the first run of a517c4ca.

| | round trip | program | median, ms | p99, ms | crossings | cores |
|---|---|---|---|---|---|---|
| `calm` | 24 | 5d7c667 | 36 / 36 / 36 | 41 / 41 / 42 | 6.0 / 6.1 / 6.0 | 5.4 / 5.6 / 5.5 |
| | | a517c4ca | 37 / 38 / 36 | 42 / 43 / 40 | 6.0 / 9.1 / 6.1 | 5.0 / 6.8 / 5.0 |
| `corvane` | 31 / 29 / 29 | 5d7c667 | 45 / 45 / 46 | 55 / 55 / 56 | 15.4 / 15.9 / 15.4 | 8.7 / 9.3 / 9.3 |
| | | a517c4ca | 46 / 47 / 52 | 56 / 56 / 62 | 14.0 / 13.2 / 12.5 | 10.7 / 10.0 / 11.2 |
| `field` | 35 | 5d7c667 | 96 / 95 / 91 | 408 / 300 / 388 | 15.0 / 15.8 / 15.0 | 10.6 / 11.7 / 11.7 |
| | | a517c4ca | 82 / 75 / 79 | **146 / 123 / 184** | 14.8 / 14.5 / 15.1 | 13.0 / 12.0 / 13.2 |

[The commit path](commit-path.md) had gained 2 ms on `calm` by itself, over TCP. The whole shows none of that, and why is not known.

## Single runs on the way

These were built without link-time optimisation, and lasted 7 to 29 s, but for `failover`.

| commit | workload | outcome |
|---|---|---|
| fb2cb891, the old router | `failover` | the full rate; p99.9 667 ms; the longest gap 0.44 s |
| | `corvane`, with 1 and 3 members | median 52.6 and 58.1, p99 83 and 82; 10.2 and 13.8 cores |
| f484cd30, the first code | `field` over QUIC, TCP, and the kernel's network | p99 117, 318 and 99; 18, 15 and 18 cores |
| | `field --peace` | p99 68 on a round trip of 36; 8.3 crossings |
| | `field --line 600` | 35,600 a second; p99 1,316 |
| | `field` on 12 cores | 30,600 a second; p99 6,077 |
| | `corvane --rate 4000` | 6.3 cores |
| | `ceiling --rate 600000` | 330,000 a second |
| 31ec261c | `field`; on 12 cores | p99 847 with 19.7 cores; 603 |
| 4147f9be | `field`, on that seed and another; on 12 cores | p99 90 and 125; 381 |

`bench/failovers` at 4147f9be, at the full rate with three members. The longest wait, in ms:

| case | measured | target |
|---|---|---|
| `handover`, four of them | 518, 436, 627 and **1,057**. After the third the waits rose for three seconds | 250 |
| `restarts` of all six | **692** at the first, and at most 232 at the others | 250 |
| `slow`: each leader killed where a sync takes 30 ms | 1,122 and 672 | 3,000 |
| `field`: each leader killed for good | 430 and 418, and normal within 2 s | 1,500 |

## The last commit

8e668668, without link-time optimisation, ran on two machines. The first one's host took 2 to 5 cores from it.

| workload, seed | on the contended machine | on a quiet one |
|---|---|---|
| `failover`, 66301 | ended after 150 s, with no verdict | it took 144 s. The full rate; p99 660 ms, p99.9 814; the longest gap 0.51 s; 19.6 cores |
| `corvane`, 66302 | 58 / 103 ms | |
| the same with three members | **36,300 a second; 597 / 2,281 ms** | 58 / 72 ms on a round trip of 29.5; 16.8 cores |
| `crash`, 66303 | **31,600 a second; p99 8 s** | |

So stolen time still makes the stream fall behind.

On the development machine, that commit passed 20 new seeds of nemesis with three members, 10 with one, and 13 scripts of the bugs that had been mended since 5d7c667. Of the 44 scripts of earlier bugs, 39 passed and four are outdated.
**`healed-path` had given no verdict** when the run was ended after seven minutes. The full-size check, the progress cases and most drills were not played.
