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
