# Storms that are judged at the plant

The storm of [the last check](checking-the-promises.md) judged what gateways were given. So it could not see a command that was delivered,
fenced at the plant, and never delivered again. It now has a plant for each exclusive name, which refuses a lower token and is sometimes slow.
Gateways confirm only what it has carried out. It must never skip a position, nor repeat one whose confirmation had succeeded.

Its plain gRPC gateways follow today's recipe. A displaced holder may now begin before the position that it asks for, and must not begin beyond
the confirmation. Every grant must wait out the other's lease, also one that gave a token. After a lost site, it takes the operator's step.

| storm | members | pruning | messages | faults | result |
|---|---|---|---|---|---|
| seed 7101, TLS | 1 | 8 s | 10,836 | 115 | held |
| seed 7102 | 5 | 1 s | 4,922 | 69 | held |
| seed 7103 | 3 | 300 kB | 5,272 | 75 | held |
| seed 7104, TLS | 1 | 4 s, also unconfirmed, so skips are not judged | 4,831 | 166 | held |
| seed 7105, TLS | 1 | 4 s | 2,481 | 50 | held |
| behind nginx | 3 | 64 KiB | 9,930 | 17 | held |
| behind HAProxy | 1 | 64 KiB | 9,570 | 17 | held |

The last two are the storm of an independent test of the clients, which has such a plant too, and handovers and paused gateways.
Each storm ran for one to two minutes, on busy cores. Kafka clients, hostile relays and power cuts were left out.

The first port was too kind: a plain holder that let go came straight back with its token, so a record could lack any handover between those.
A fault that could not be planted showed that. The holder now stays away for a lease, and the table has the five seeds played again. The
checker catches all 28 faults that were planted in the record of seed 7105.
