# Handovers

A planned handover is to cost no wait over 250 ms. Single runs had [up to 1,057](measuring-groups-and-the-code.md#single-runs-on-the-way).

## Where the time went

The stamps of [commit 72979ee5](saved-on-credit.md#where-the-wait-goes) traced `corvane --members 3` on real processes. These are ms after the order, from a few handovers on a crowded host.

| | the sender's | the receiver's |
|---|---|---|
| the heir leads | 4 to 8 | 3 to 7 |
| the far end hears of it | 26 to 41 | 31 to 35 |
| the first receipt, or the first batch, of the new leg | 49 to 65 | 74 to 105 |
| the first producer is back | 66 to 102 | |
| the last has sent its backlog | about 140 | |

So the election is nothing. The rest is a backlog of 100 to 150 ms, which leaves at two to eight times the load. Relays then report 30 to 90 stalls in 20 ms, the router resends and halves its pace, and on short cores the waits go on rising.
The stream can only make that backlog smaller.

## What changed

- **A new sender waits for the first receipt before it resends.** It had sent all that might be unsaved, 5 MB with parity, of which the receiver had nine tenths. If no receipt comes in 200 ms, it sends all the same.
- **The leader that steps down tells its last receipt,** with a heartbeat. If the heir's term is the very next, no producer can have heard of more, so it takes requests at once.
  A note in the log would do too, but would have to be taken back whenever a handover is given up.
- Followers' links have a heartbeat every 600 ms and not every 200. One a second took 0.4 cores off the six members, in one pair of runs.

## The result

    bench/failovers --seed 70311 handover restarts

The longest wait of each run in ms, at the full rate, on a virtual machine of 32 hyperthreads and without LTO. The handovers of the two programs took turns.
The new one also had the router's mends for draining a backlog (8110b0dd), so **the gain is that of both together.**

| seeds 70311 / 70312 / 70313 | four handovers | a restart of all six |
|---|---|---|
| 67ab14d0 | 741 / 975 / 274 | not run |
| now | **287** / 195 / 197 | **602** / 168 / 180 |

So the target of 250 holds on two seeds of three. The third was not traced.
Waiting for the first receipt was timed by itself once, with six handovers: the longest wait fell from 594 to 340. The inherited receipt was not timed by itself on a quiet machine.

On the last two seeds, `corvane` with three members had medians of 54.2 and 53.6 ms, against a lone pair's 48.5 and 46.6. It took 3.8 and 4.3 cores more. **The target of 3 ms is missed.**
[By the stages](saved-on-credit.md#where-the-wait-goes), half of the difference is the members' syncs, with six logs on one disk. A voucher also waits for the job before it, so a worker of its own might save a millisecond. That was not built.

At 84b04d17, seeds 80121 to 80123 had longest waits of 12,321, 303 and 602 ms around four handovers. The host withheld 12, 5 and 8 cores, so those runs say nothing of the target.
