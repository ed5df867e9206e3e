# S2: the refill's lane left saved messages on one disk for longer

It came with [the fix for S2](s2-refill-holds-up-stream.md), and was never released.

## How it showed

The author of spreading found it with the audit's `crash` workload, seed 8200, on a crowded machine. That empties the sender, and the receiver 5.7 s after the sender is back.
Only 57 of 6,639 messages were refilled in between, and the rest were lost, and reported as lost.

## Cause

Every refill began with a window of 16 KiB, which took nine round trips to open, and longer where each lost packet held up all behind it. The fast router also searches and sends only as hard as it is offered data,
and the receiver's knows no paths when a refill begins. So on a hostile mesh, window and router waited for each other at about 1 MB/s.

The simulator shows it once nodes wait for a core, 10 ms on average. On eight seeds of that workload, the 7 MB were then back 2.1 to 5.8 s after the start, and without the window after 0.7 to 3.2 s.

## Fix

The routers are offered all of a refill. The window applies only from a recall, which shows that live messages wait, until that refill has arrived.

A whole refill is a backlog, so after a minute the router lost its turn, however well it did, and `a_slow_backfill_ends` missed its time by 2 s. A router that works off a backlog keeps its turn,
but that was measured from the turn's start, when there was none. It is now measured from when the stream fell behind.

Two other ways were tried. Letting the window follow the most that was taken changed little. Sizing it by what the path had lately carried helped only beside a busy stream.

## Test

`a_short_backfill_takes_few_round_trips` in `sim/tests/progress/backfills.rs`, for both ends. It counted 9 and 8 round trips, and now 6 and 2.

With real processes on a crowded machine, the sender's refill in that workload took 3.3 s once the ends had agreed (one run), and now 0.8 to 1.6 s (three seeds).
Starting and agreeing took another 1 to 2.4 s there. A machine that is crowded enough can still lose that race, and no protocol keeps what both disks have lost.

## Cost

On a narrow path, live messages wait once as a refill begins. On chains of 2 to 30 Mbit/s the longest wait was 0.1 to 3.8 s, for 0.1 to 1.5 s before (simulated, two seeds, both ends).
The refill's rate and the waits after that are as before. A refill of the sender over 0.5 Mbit/s had 6 and 13 s for 4, and below that it has tens of seconds either way:
see the [model of a link](s2-refill-holds-up-stream.md#test).

**Attacked.** With real processes, eight refills began on links of 0.3 to 4 Mbit/s, with and without the fast router. A live message waited at most 7 s with it, and 10 s without. Six like runs of c5cdbcb had at most 7 s. The machine was more crowded for the newer runs.
