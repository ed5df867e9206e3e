# Jitter with a little loss left a tenth of the path

**Found by** an independent test of the paths, on real processes.

## How it showed

Five links of 25 Mbit/s, each with 30 ms of jitter and 1% loss, carried 8 to 14% of the path.

## Cause

The round trip was compared with the least ever, so jitter passed for a full queue and each loss cut the window.

## Fix

A link [tells jitter from a queue](../waits.md) by its zigzag. That entry has the options, the fairness to TCP and the cost. On real processes the same path now carries 52 to 65% from 60 to 120 s.

**Still open.** In the simulator the fast router gets only 25 to 30% in its first minute, before flooding has set it a bar. It gets little more without the loss, or on the quick model, so the cause is not the link's.

## Test

`jitter_with_loss_leaves_a_line_well_used` and `a_line_with_jitter_is_shared_with_tcp` in `crates/net/src/quic/tests/lines.rs`.
`links_with_jitter_and_loss_are_used_over_the_real_transports`, which judges from 20 to 40 s, passes since [the router became patient](../bad-links.md), which also closed what is called open above.
