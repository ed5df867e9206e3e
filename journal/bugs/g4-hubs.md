# G4: two relays with many links on the honest path left spreading 1 to 5% of it (open against neighbours that race)

## How it showed

Found by a tester of promise 4, with real processes. Only spreading could use the path, and two of its relays had 400 more neighbours, which were simply dead. It saved 1%, with a gap of 96 s.

## Cause

A relay keeps 64 neighbours connected, so one with more fed them by a blind rota. A dead name had its 3 s like the one neighbour that brought the floors. A chunk waited up to 25 s at each hub, and its floor again, so a turn saw no floor at all.

## Fix

Neighbours that have lately brought a new chunk or floor, or taken a chunk, are always fed, and are remembered between rounds. Only a neighbour that connects gets one of the other seats, and it keeps that while there are enough.

**Still open.** Eight corrupt neighbours that take turns at being first with a floor, and as many that take chunks, push the true successor out. If the hub also has over 56 live neighbours, the path then has only its turn in the rota.
A hub cannot tell them from its successor, for the same reason as [on a shared line](g4-stolen-keys.md#still-open-shared-lines): its connections are the line. Only a connection for every link would end that, and a relay's memory would then follow its degree.

Seats that stay with whoever earned them first were tried. The successor of the test is then served for over a third of the time, but only because it comes first there. If the racers do, it has a tenth again, so that was not kept.

## Test

`a_path_through_hubs_whose_other_neighbours_are_dead_is_used` and `so_is_one_whose_other_neighbours_are_silent` in `sim/tests/progress/gangs.rs`.
`a_successor_keeps_its_seat_among_neighbours_that_race_it` in `spread/rota.rs` is expected to fail.

With real processes the tester's case saved 51%, with a gap of 18 s, on crowded cores.

## Cost

In a turn of spreading, a hub with free seats dials 50 names a second. No format changes.

**Attacked.** Two hubs with 400 dead neighbours gave 50% with a gap of 18 s. With 150 live corrupt neighbours they gave 46% with one gap of 31 s on crowded cores, and one hub before a 500 ms link gave 39%. Neighbours that race were not played.
