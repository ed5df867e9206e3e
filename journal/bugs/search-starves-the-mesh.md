# The search starved the mesh that it searches (mended, but for a cold start)

**Found by** an independent test on short cores, on real processes.

## How it showed

With 100 honest relays and the receiver on one core, the stream was over 2 s behind for 60 to 76% of the time. The calm stream needs 0.4 of that core.
The author of the fix found worse in the simulator: 64 honest relays on one rented core saved nothing in their first 40 s.

## Cause

A late answer starts floods and trials, which take the time that the relays lack. Their only brake was a full line at the sender. But a trace shows that its
neighbours still answered pings in 5 to 20 ms while data took seconds, so no rule about pings would have helped.

At a cold start there are no answers at all. Floods then widen within 0.4 s until every link is dialled, and 80% of the core goes on handshakes.

## Fix

The origin (`router/effort.rs`) cuts the search when a flood is answered late, and spares the trials when the widest is not answered. A flood takes the quickest way, so relays that only delay packets cannot
cause that. Other late answers count only after a late flood. A prompt flood undoes a cut.

At first an unanswered flood put off the next too, so [an outage passed for starvation](outage-passes-for-starvation.md). That entry has the figures for the present rules.

Real processes, one run each, while relays still paced their dials. The figure is the share of the script's last 50 s that was over 2 s behind.

| rule | 100 relays | 120 | 160 |
|---|---|---|---|
| a late flood cuts to a quarter, and the search doubles again in 4 s | 3% | 6% | 91% |
| so does an unanswered one, and the links' times count only so far | 7%, 0% | 6% | over 10% |
| **the first cut goes to 100 trials a second, and it doubles in 15 s** | 0% | 0% | 0% |

The first rule failed because the links' "shortest" times had been taken during the starvation, and the second because its first cuts lay above the rate that other bounds set anyway.
The first stall of a run still takes up to 6 s.

**The cold start is not mended.** Relays were made to dial two new links at a time, and to rest by how late their own timers ran. Commit b106d338 has that code, as `slide/dials.rs`.
Simulated with 64 and 100 relays on one core, on two or three seeds:

| rule | longest gap | the search among throttles in `busy.rs` |
|---|---|---|
| none | the whole run | finds the path in 3 to 7 s |
| trials wait for the first answer | 7 s to the whole run | |
| all first dials rest, and a rest never ends early | 1.6 to 4 s | not in 12 s, and the test among sinkholes fails |
| the same, with a new look every 100 ms | 4 s to the whole run | not in 12 s |
| trials wait, only the dials of floods rest, and a new look every second | 4 to 10 s | in 4 to 11 s |
| the same, but no bound until a timer has run late | 3 s to the whole run | in 8 to 11 s, and the test among sinkholes fails |

The fifth rule was the best, and was taken out again. It held up a wide flood in a healthy mesh, after which one seed of `among_scapegoats_on_every_seed` missed its bound. And without early trials, the first message over links of 32 kbit/s had a gap of 37 s.

With real processes and 100 relays, floods that were 0.8 s apart until the first answer still left 5 starts of 14 at over 8 s. Sparing the dials from the start until a prompt answer gave the first message
within 0.3 s in all of 21 starts. But that only put the trouble off: the load then waited for 2.6 to 7.9 s, against 0.9 to 4.3, and the router has 8. Neither was kept.

Spacing repeated dials changed nothing, since the transports do that. Asking idle links less often in flooding turned nothing into next to nothing, and was not kept.

**The storms that trickled for over 200 s** had this signature, but were not replayed. Their `fallback` may have begun after all: the status says `no_path` in its place once the far end has been silent for 1.5 s.

## Still open

- The first rules were played once on a busy host. 100 relays were behind for 2% of the time. **160 stalled for 10 s, fell to the other modes, and saved next to nothing in the remaining 40 s.**
- The cold start. `a_cold_start_does_not_starve_relays_that_share_one_core` is expected to fail.
- Reliable flooding needs a frame on each link for each chunk and each cumulative ACK. With 100 relays on a core it carries next to nothing, until its turn is over.
- With 600 relays on two cores, a lone path among sinkholes takes 5 s on some seeds. On others the router's 10 s run out, and then nothing came in the 30 s that were watched.
  Two cores make at most 2,700 handshakes in 3 s, and the runs that found the path had made 2,000 to 4,000. `sinkholes_hold_the_stream_up_only_briefly_among_600_relays_on_two_cores` is expected to fail.

## Test

`the_search_gives_way_while_all_answers_are_late` in `sim/tests/progress/recovery.rs`, and the unit tests of the module.

## Cost

After a cut, floods can be 8 s apart. Corrupt relays that spoil the answers to floods can hold the search to ten trials a second, which leaves the path to the fallback modes.
No format changes.
