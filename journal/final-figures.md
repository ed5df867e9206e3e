# The final figures

Somebody who wrote none of the code played the targets for groups, real networks, the roofline, recovery and Kafka on new seeds. No run that finished lost, repeated, reordered or altered a message. Two runs of `ceiling` were cut off, and have no verdict.
Against 5d7c667, `field`'s p99 falls from 392-694 ms to 75-88. `corvane`'s gains 0 to 9 ms, and `calm` is no faster.
**The targets for failovers are met. Most of those for waits, all for CPU, and that for the top rate are missed.**

## Method

Each of two sets had a fresh virtual machine of 32 cores (AMD EPYC) with one disk. Set A is of 1c004fcb, before the router's last changes. Set B is of 6a509be9.
**Neither is the last commit:** small mends followed, among them 2539938e, which changes the lanes that a resend takes.

- Every version was built without link-time optimisation, in 16 units of code generation. The shipped build has it.
- Most loads last 20 s, of which the last 10 count. The target for real networks asks for 60 s, which would meet more rare events.
- Only `calm`, `corvane`, `field` and `failover` have three seeds. A single run near its limit settles little.
- *Starved* is the seconds that the machine's cores waited for their host, summed over a batch of runs. A batch's figure stands in its first row.
- Waits are in ms. The *budget* is 1.5 round trips and 10 ms.

## The targets

| issue | row | target | figure | |
|---|---|---|---|---|
| 41 | `failover` | full rate; no wait over 1 s | 776 / 545 / 508 | met |
| 41 | three members | median and p99 within 3 of a lone pair's | 3.1 and 8.1 more | missed |
| 41 | three members on 12 cores | no change of leader | none, but each second's longest wait is 276-709 | met |
| 41 | a dead leader on `field` | 1.5 s; normal within 3 s | 442; under 160 a second later | met |
| 41 | handovers; restarts | 250 | 219; 197 | met |
| 41 | a dead leader, with slow syncs | 3 s | 905 | met |
| 42 | `field`, p99 | 62.5 / 64 / 64 | 75.4 / 88.4 / 74.6 | missed |
| 42 | `field`, p99.9; crossings | two budgets; 14 | 82 / 152 / 79; 12.7 / 14.1 / 13.6 | each missed on one seed |
| 42 | peace | 50; 10 crossings | 61.1; 8.7 | missed; met |
| 42 | a line of 600 Mbit/s | 125 | 127 | missed |
| 42 | long links | 172 | 274 | missed |
| 42 | short links | 30.8 | 31.3 | missed |
| 42 | 12 cores | 187.5 | 168 | met |
| 42 | `volley`; `drip`; `bait` | 300 | 215; 300, rounded; 806 | met; at the limit; missed |
| 42 | beside a TCP flow | a fair share | 1.1 to 2.1 times that flow's | no limit is stated |
| 42 | the other aimed attacks, `blackout`, `score`, 23 machines | | | not measured here |
| 43 | `calm` | median 6 over the round trip; 3.5 cores | 11-15; 5.6-6.1 | missed |
| 43 | `corvane` | p99 15 over it; 6 cores; 13 crossings | 23-30; 10.7-11.4; 12.7-13.3 | missed |
| 43 | 4,000 a second | 3 cores | 5.2 | missed |
| 43 | 200,000 a second | 100 | 88.4 | met |
| 43 | `ceiling` | 500,000, or 85% of what the disk allows | 369,000, which is 49% of `floor` | missed |
| 43 | overload | 90% of the best | 406,000 of 800,000 offered, itself the best | met for 6 s; no verdict for 12 s |
| 43 | overload on 12 cores | 90% | 88% | missed |
| 43 | 30 days of log files | | | not measured here |
| 44 | a pause among scapegoats | saved within 1 s | 1.5 s (sender); 2.3 s (receiver) | missed |
| 44 | draining on `field` | 80% of the line | payload is 78% (sender); 73% (receiver) | missed |
| 44 | a lone path | 70%; no gap over 3 s | 93%; 0.33 s | met |
| 44 | lines of 2, 4 and 10 Mbit/s | 60% | 36, 37 and 59.6% | missed |
| 44 | those at 5% loss | a third | 33.0, 31 and 37% | met at 10 only |
| 44 | jitter | half within 30 s | 38%, as the mean of seconds 10 to 30 | missed by that mean |
| 44 | three relays side by side | 80% | 106% | met |
| 44 | crowded cores | | | not measured here |
| 49 | Java | full rate; p99 69 | full rate; 148 | met; missed |
| 49 | one librdkafka producer | full rate; p99 123 | full rate, but 0.7 s behind; 946 | barely met; missed |

## The runs under the audit

Each is `bench/audit --seed SEED 'WORKLOAD --seconds 20'`, unless it gives its own seconds. On 12 cores it ran under `taskset -c 0-11`. The first 21 ran in this order.
The three aimed attacks were [the worst in the simulator](paced-shards.md), after `blackout`.

| workload | commit | seed | round trip | saved a second | p50 | p99 | p99.9 | longest | crossings | cores | starved |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `field` | 5d7c667 | 89101 | 35 | 40,159 | 238 | 574 | 628 | 634 | 12.7 | 15.0 | 3.9 |
| `field` | 6a509be9 | 89101 | 35 | 40,017 | 64.2 | 75.4 | 81.6 | 87.1 | 12.7 | 13.3 |  |
| `corvane` | 5d7c667 | 89101 | 29 | 39,995 | 50.5 | 59.3 | 72.4 | 82.4 | 15.8 | 11.0 | 1.1 |
| `corvane` | 6a509be9 | 89101 | 29 | 39,999 | 49.0 | 59.3 | 64.2 | 71.4 | 12.7 | 11.4 |  |
| `corvane` | 7a9f007 | 89101 | 29 | 39,948 | 53.1 | 70.3 | 106 | 118 | 19.9 | 10.4 |  |
| `calm` | 5d7c667 | 89101 | 25 | 40,008 | 38.6 | 45.7 | 48.1 | 52.0 | 6.08 | 6.70 | 0.3 |
| `calm` | 6a509be9 | 89101 | 25 | 40,022 | 40.1 | 45.7 | 49.0 | 55.7 | 6.07 | 6.08 |  |
| `field` | 5d7c667 | 89102 | 36 | 40,558 | 152 | 694 | 782 | 791 | 14.4 | 13.1 | 1.0 |
| `field` | 6a509be9 | 89102 | 36 | 39,982 | 68.9 | 88.4 | 152 | 163 | 14.1 | 14.4 |  |
| `corvane` | 5d7c667 | 89102 | 30 | 39,981 | 49.0 | 61.7 | 68.2 | 74.0 | 17.0 | 10.5 | 0.7 |
| `corvane` | 6a509be9 | 89102 | 30 | 39,986 | 45.7 | 52.6 | 55.8 | 63.0 | 13.3 | 10.8 |  |
| `corvane` | 7a9f007 | 89102 | 30 | 40,021 | 49.0 | 62.9 | 71.7 | 77.7 | 20.1 | 10.2 |  |
| `calm` | 5d7c667 | 89102 | 25 | 40,004 | 38.2 | 43.9 | 48.5 | 53.9 | 6.08 | 6.29 | 0.2 |
| `calm` | 6a509be9 | 89102 | 25 | 39,995 | 36.0 | 40.1 | 43.0 | 47.5 | 6.04 | 5.66 |  |
| `field` | 5d7c667 | 89103 | 36 | 39,992 | 105 | 392 | 470 | 481 | 13.7 | 14.3 | 0.7 |
| `field` | 6a509be9 | 89103 | 36 | 40,003 | 64.2 | 74.6 | 79.2 | 87.5 | 13.6 | 11.9 |  |
| `corvane` | 5d7c667 | 89103 | 30 | 39,961 | 53.1 | 62.3 | 66.2 | 70.7 | 17.2 | 10.9 | 0.7 |
| `corvane` | 6a509be9 | 89103 | 30 | 39,954 | 47.1 | 54.7 | 58.1 | 68.8 | 13.2 | 10.7 |  |
| `corvane` | 7a9f007 | 89103 | 30 | 39,968 | 48.5 | 65.5 | 141 | 151 | 20.0 | 9.80 |  |
| `calm` | 5d7c667 | 89103 | 24 | 40,004 | 36.3 | 40.9 | 43.0 | 46.2 | 6.01 | 6.19 | 0.2 |
| `calm` | 6a509be9 | 89103 | 24 | 40,013 | 36.0 | 40.5 | 43.5 | 47.3 | 6.01 | 5.59 |  |
| `field --peace` | 6a509be9 | 89106 | 35 | 40,011 | 52.1 | 61.1 | 68.9 | 72.3 | 8.68 | 7.85 | 1.0 |
| `field --line 600` | 6a509be9 | 89106 | 35 | 40,060 | 68.9 | 127 | 173 | 182 | 9.88 | 12.1 |  |
| `field --stretch 2.2 --loss 0.002` | 6a509be9 | 89106 | 69.8 | 40,072 | 118 | 274 | 291 | 297 | 12.4 | 12.5 | 0.4 |
| `field --stretch 0.2` | 6a509be9 | 89106 | 7 | 40,017 | 24.6 | 31.3 | 35.2 | 41.1 | 11.3 | 11.9 |  |
| `field` on 12 cores | 6a509be9 | 89106 | 35 | 40,006 | 75.4 | 168 | 201 | 216 | 11.5 | 9.72 | 0.2 |
| `corvane --rate 4000` | 6a509be9 | 89107 | 28 | 4,002 | 45.7 | 58.7 | 94.8 | 105 | 14.2 | 5.21 |  |
| `corvane --rate 200000 --seconds 12` | 6a509be9 | 89107 | 28 | 202,094 | 67.5 | 88.4 | 95.8 | 112 | 9.33 | 18.6 | 0.6 |
| `field --attack drip` | 6a509be9 | 89109 | 34 | 40,441 | 80.0 | 300 | 345 | 355 | 12.9 | 10.6 | 1.8 |
| `field --attack volley` | 6a509be9 | 89109 | 34 | 39,952 | 79.2 | 215 | 236 | 243 | 14.9 | 12.8 |  |
| `field --attack bait` | 6a509be9 | 89109 | 34 | 42,603 | 285 | 806 | 873 | 878 | 11.5 | 11.9 |  |
| `ceiling --rate 600000 --seconds 6` | 6a509be9 | 89104 | 0 | 369,148 | 1,290 | 5,839 | 5,895 | 5,895 | 6.68 | 10.8 | 1.8 |
| `ceiling --rate 800000 --seconds 6` | 6a509be9 | 89104 | 0 | 406,055 | 3,506 | 12,212 | 12,212 | 12,212 | 6.33 | 10.7 | 0.4 |
| `ceiling --rate 250000 --seconds 12` on 12 cores | 1c004fcb | 89009 | 0 | 186,984 | 1,316 | 8,538 | 8,583 | 8,583 | 7.39 | 9.31 | 0.1 |
| `ceiling --rate 500000 --seconds 12` on 12 cores | 1c004fcb | 89009 | 0 | 164,020 | 14,798 | 24,625 | 24,625 | 24,625 | 7.31 | 9.74 |  |
| `corvane` | 1c004fcb | 89002 | 30 | 40,004 | 49.0 | 58.7 | 62.9 | 71.4 | 13.0 | 11.4 | 3.7 |
| `corvane --members 3` | 1c004fcb | 89002 | 30 | 40,015 | 52.1 | 66.8 | 74.6 | 83.0 | 12.5 | 14.2 |  |
| `failover --seconds 45` | 1c004fcb | 89001 | 31 | 39,935 | 82.5 | 568 | 744 | 776 | 13.2 | 15.8 | **191** |
| `failover --seconds 45` | 1c004fcb | 89011 | 30 | 39,985 | 61.1 | 348 | 504 | 545 | 13.2 | 14.9 | 13 |
| `failover --seconds 45` | 6a509be9 | 89111 | 28 | 39,981 | 57.5 | 377 | 479 | 508 | 13.7 | 15.1 | 5.7 |

**Two runs have no verdict.** In set A, on seed 89003, `ceiling --seconds 12` was cut off after 60 s at `--rate 600000`, and after 70 s at 800,000 (starved 5.9 and 1.2).
My limits were probably too short, since a run saves and checks all that was offered. That was not shown, so overload on 32 cores is measured for 6 s only.
`floor --hops 5 --rate 0 --size 1024` saved 734,473 a second in set A, and 752,865 just after set B's `ceiling`.

## The other runs

The lab checked those of `bench/failovers` and `bench/recovery`. Those of `bench/kafka` and `bench/nats` read everything back, but for gRPC's, which is the lab's.

| command | set | result | starved |
|---|---|---|---|
| `bench/failovers --seed 89004 field` | A | 2 changes; longest waits 307 and 442, and else 108-160 | **83** |
| `bench/failovers --seed 89005 handover` | A | 4 changes; 219 | **28** |
| `bench/failovers --seed 89005 restarts` | A | 5 changes; 197 | |
| `bench/failovers --seed 89006 slow` | A | 2 changes; 905 and 901, and else 245-395 | 0.5 |
| `bench/failovers --seed 89008 steady`, on 12 cores | A | no change; 709 | 0.1 |
| `bench/kafka --seed 89007 --rounds 1 grpc` | A | 39,991 a second; p50 46.5, p99 54.1, p99.9 57.7 | 0.8 |
| the same, `java` | A | 40,006; 59.9, 148, 191 | |
| the same, `librdkafka` | A | 41,763, catching up; 743, 946, 967 | |
| the same, `librdkafka-8` | A | 39,945; 79.8, 413, 483 | 7.3 |
| `bench/recovery --seed 89108 scapegoat-receiver` | B | first after 2.32 s; drains at 1,306 Mbit/s; normal after 6.4 s | 6.3 |
| the same, `field-sender` | B | 4.02; 776; 14.0 | 1.9 |
| the same, `scapegoat-sender` | B | 1.53; 1,340; 6.2 | 5.7 |
| the same, `field-receiver` | B | 1.40; 734; 15.4 | |
| `bench/recovery --seed 89110 side-by-side` | B | 89,958 a second over one relay, and 95,386 over three | 0.4 |

These ran **side by side** in set B, on seed 89105. I took them for small, but together they used 20 cores, and were starved for 52 s in 100.

| command | result |
|---|---|
| `bench/recovery lone` | 93%; longest gap 0.33 s |
| `bench/audit 'bench/limits lines --seconds 30 --mbit-s 2'`, 4 and 10 | 36.0, 36.8 and 59.6%; gaps of 2.9, 0.6 and 0.4 s |
| the same with `--loss 0.05` | 33.0, 31.1 and 37.0%; 2.2, 1.5 and 1.1 s |
| `bench/audit 'bench/limits jitter --seconds 30 --mbit-s 25'` | 37.7%; 1.2 s |
| `bench/fairness`, which checks no messages | Mbit/s alone, beside CUBIC, and CUBIC's. On 10 Mbit/s: 8.6, 4.7, 4.1 at 5 ms, and 8.5, 5.7, 2.7 at 20. On 100: 92.1, 60.2, 30.5, and 76.4, 51.1, 40.8 |

## Beside NATS

`bench/nats` in set A, with JetStream 2.10.27, starved for under a second. A cell has the median, the p99 and the longest wait. The six runs with faults ran side by side.

| | Scree | syncing each write | not syncing |
|---|---|---|---|
| 200 a second | 5.0, 6.9, 17 | 2.6, 3.5, 5 | 1.8, 2.5, 4 |
| 40,000 a second | 10.0, 13.8, 18 | saves 1,943 | 6.8, 34.7, 51 |
| saved of 400,000 a second | 251,220 | 1,921 | 50,580 |
| leader killed | 7.0, 9.9, 64 | 4.3, 4,346, 4,501 | 2.9, 5,523, 5,688\* |
| leader frozen | 6.8, 93.1, 265 | 4,760, 11,613, 11,718\* | 2.5, 6,445, 6,619 |

\* Second attempts, beside the small rows of set B. In the first, our client for NATS ended with an error whose text I did not keep. That says nothing against NATS.
