# Attacking the router's trust

The router that proves relays with scouts, and blames by what a report says, was tuned against gangs that do not choose
their story. An independent test played gangs that do. The *earlier router* is the one without proofs.

All figures are for `bench/workload field --attack KIND`, in the simulator with `--machines host32` unless stated. Each
is one run. `mutiny` has `ms=3000`, so the gang serves for 5 s and then fails all load.

## The replies

| Kind | What it does | Why it worked |
|---|---|---|
| `churn`, `falter` | Excuses each loss by an outage, `falter` on a detour | An excused loss raised no doubt and ended no run |
| `perjure` | Reports a mangled answer of an honest relay on a detour | That counted like a signature. The framed relay then explained all later losses, so after 15 s nine in ten honest relays were doubted more than an unknown one, and four in ten traitors |
| `audition` | Serves a small packet and the next 50 on its path | Only scouts begin small. Each of them passed, so the prior fell to 0.01 while 94% of the data was lost |

| Attack, seed | Earlier router | With proofs, at first | With the mends below |
|---|---|---|---|
| `churn+mutiny`, 201 | p99 1.3 s | p99 3.6 s | Not run |
| `perjure+mutiny`, 201 | 2 to 4.5 s behind for all 25 s | Stalls for all 25 s | Catches up in 3 s |
| The same on real processes, 203 | Not run | 5,300 a second, p99 8.9 s | 39,900 a second, p99 1.7 s |
| `audition+churn+falter`, 201 | 0.2 to 1.6 s behind for 30 s | 9.5 s behind after 30 s | 0.5 to 1.5 s behind for 10 s |
| The same with `packets=6`, 201 | Up to 1.9 s behind | Not run | 6 s behind |

No finished run broke a check. `leak` with a share of
0.7 behind `churn`, and `nursery` with 60 packets behind both stories, did no more harm than to the earlier router.

## The mends that were tried

These are the test's own trials. The router has its own form of them.

| Change, each on top of the last | Gain |
|---|---|
| Excuses count while much is lost, and a mangled report accuses both ends | None by itself |
| A link off the plan accuses its upstream end. One suspect explains at most 0.7 of a loss. While the lanes fail, a proof is no alibi and a passed scout does not lower the prior | Cures `perjure+mutiny` |
| While the lanes fail, scouts carry the oldest data | `audition+churn+falter` goes from 6.7 s behind to 1.5 s |

Fading the scouts as the backlog ages made the case of `packets=6` worse, at 3.2 s behind where it had caught up.

## What the best attacker still achieves

`audition+churn+falter` is the one reply under which proofs do worse than no proofs. A router that hides its scouts' size
once proofs are betrayed caught up with `packets=6`. But on seed 202 with `packets=50` it was 10 s behind after 20 s, where
the earlier router stays within 1.2 s. With small first packets throughout, and no alibi from a proof, that seed stayed
within 1.6 s, but `packets=6` was 5 s behind after 10 s. No version was shown to hold on both.

Before the mends, the stall under `perjure+mutiny` reached the fallback modes on seed 202. The router stopped sending about
9 s into it, and 18 s later the stream moved again, at 9,500 messages a second up to second 70. On seed 201 the router
still had the turn after 20 s of stall. The likely reason is that a trickle paid its first bar, which is 48 kbit/s.

Growth of the sender's memory was not tested, and there was no search for panics beyond these runs.
