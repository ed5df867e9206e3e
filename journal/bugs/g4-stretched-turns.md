# G4: a trickle put off the use of a new path for up to half an hour

## How it showed

Found by a tester of spreading. With no honest path, a gang that carried a little let the router's and the ladder's turns double, and a path that was then healed had 5% for over eight minutes, with real processes.
A first fix covered only a gang that spreads less than class 0's rate. In a model, one that carried just more had turns of 16 minutes, and one that served a ninth of a burst each minute had a turn renewed for half an hour.

## Cause

Only a turn of spreading shows that a better path has appeared. The other layers earned longer turns by beating a bar, or by shrinking a backlog, and the gang could make both as small as it liked.

## Fix

One limit stands above those rules. The router and the ladder together have 150 s behind between two turns of spreading, and earn more only at 110 Mbit/s, which is a third of the full stream.
On a slow path, spreading that has not been the fastest lasts four round trips instead of 20, since it now comes more often.

## Test

In `guarantee/turns/tests.rs`, `no_trickle_puts_flooding_off_for_over_two_and_a_half_minutes` waits for 976 s without the limit, and `nor_does_a_backlog_that_shrinks_slowly` for 1,861 s.

With real processes, under a gang that spread four chunks a second, a path that was healed at 300 s had 58% from 170 s later on.

## Two relatives

Found by a tester of promise 4, by reading. Neither was played in the simulator.

| what | fix | test |
|---|---|---|
| A far end whose ladder has data on and off gave this end fresh credit at each change. In the model nothing was output until the limit | once the far end has cut a turn short, both layers have 24 s together | `the_far_ends_short_turns_do_not_renew_the_credit_for_ever` |
| Quicker relays can spoil the honest answer to a flood, and send a late one. That raised the quickest round trip, and had the ladder skipped | it is never above spreading's | `a_late_answer_to_a_flood_does_not_lift_it_above_floodings` |

## Cost

A stream that stays behind, at under 110 Mbit/s, is spread every 150 s. Where only the ladder does well, that and the [trials](g4-lent-floor.md) take a fifth of the time, where it was 3%, so the proved third comes to 28%.
Where only the router does they take a quarter, and it needs that much to spare in order to work off a backlog of minutes. A stream that keeps up is never spread, as before.

A path that is wider than the full stream can still wait for whole turns, while the gang carries 110 Mbit/s.
`a_wide_path_is_soon_used_although_the_gang_carries_a_third_of_the_full_stream` is expected to fail: in the model a path of 1 Gbit/s has 12% from 150 to 600 s after it is healed, beside a gang of 120 Mbit/s.
The limit gives way by degrees, so beside one of 100 Mbit/s it has 10%. Beside one of 20 it passes.

With no time earned back, that test passes. But the router's turns then end after 116 s whatever it carries, and in the model one with 30% to spare had not worked off its backlog after ten minutes.
That harms a stream after any long outage, for the sake of a path three times as wide as the full stream, so it was not kept.

**Attacked.** Beside a gang that lent a floor in each round, a path healed at 400 s was in use within about 40 s, and had 56% from 640 s on. A trickle just over the bar was not played.

**Attacked.** The two relatives, at 0645954, with real processes on crowded cores, for 280 s each. Neither rule broke, but the runs do not show that either had to act: no gang serves just one direction, or spoils just floods.

| case | share of the path | longest gap |
|---|---|---|
| an emptied sender is refilled while it sends, under `molasses+ghost`, `scapegoat` and `lift+scapegoat` | 41 to 47% | 10 s |
| it is emptied again every 50 or 70 s, under `ration` and `molasses+ghost` | 36 and 41%; 19% on starved cores | 16 s; 26 s |
| a refill on shared lines, among leeches, over TCP | 20%, beside the refill | 19 s |
| quicker leeches garble answers or hold them for 9 s, beside shared lines, over TCP. The ladder had all its turns | 51 and 44% | 6 s |
| a path becomes slow, 4 or 8 s there and back, after a quick turn of spreading | 55 and 61% | 17 s |
| the same with 6 s, beside a gang that lends floors, which is [open](g4-lent-floor.md#cost) | 26% | 23 s |

With the links left to choose their protocol, the shared lines of 2 Mbit/s got 2 to 7%. That is a bug of the links, which move to QUIC behind a short queue, and needs no attacker.
