# G7: a dropper that chooses its packets hid (partly open)

**Found by** a tester of promise 4.

## How it showed

A relay lost 1 packet in 2,000 on average, and chose which. Nothing was lost or wrong: the cost is resends.

| kind | what it loses | before | now |
|---|---|---|---|
| `spree` | four in a row of every 8,000 | on the fastest of three calm paths it kept 34 to 96% of the stream, in five runs with real processes | 5% and 2% |
| the same in a small siege | | shown as avoided for 3% of the time (simulated, four seeds) | 52% (16 seeds), and 76% in a longer run with real processes |
| `prowl` | the first packet for a link that was idle | hid in two runs of four | [named](../accused-and-witnesses.md) on all eight, and on 19 of 20 others |
| `sidestep` | those that it can say it gave to an accomplice on a detour | was mostly not shown | [named](../false-pleas.md) on all eight |

## Cause

A burst of drops counted once, and faded before the next one came. So `spree` never had the three drops that make a suspect.

## Fix

Each packet of a burst counts, up to a thousandth of what either end has lately delivered. Without that limit the bursts of plain attackers were held against healed relays,
and `a_sweep_through_all_relays...` failed on 23 of 32 seeds, for 16.

The bursts of honest relays in a siege turned out to be on detours, which are charged to the planned exit. So those still count once, unless the mesh is calm.
So do all while the stream is behind or losing much, when they may be of its own making. Counting two or four of every burst had named an honest relay three times as often.

## What is open

Where links flap:

- Either dropper can, by reading, still hide if it also sends the hint of an outage, and the link carries nothing just then.
- Against a pleaded detour, charging every such loss to the relay that left its planned exit was tried. It named the dropper all the time, and an honest relay for 82% of it instead of 5% (one seed).
  Honest relays often leave a link that works, when its taker has no exit, and the detour then meets an outage.
- By reading, runs that are pleaded on a detour still count once there, and a run that lasts 250 ms is a feigned outage.

## Test

`a_dropper_that_loses_its_share_in_runs_is_routed_round_in_a_calm_mesh` and `..._is_named_in_a_siege` in `testing/sim/tests/forwarding_graphs.rs`. Without the fix it keeps 99% of the stream, and is named for 8 s of 180.
`a_dropper_that_pleads_a_detour_to_an_accomplice...` and `a_dropper_that_picks_packets_for_idle_links...` pass.

## Cost

One burst that an honest relay loses on a link that keeps working can now have it avoided, for up to some ten minutes. A corrupt neighbour can bring that about sooner than before. It excludes nobody.
In the small siege an honest relay was named for 13% of the time, against 14% (16 seeds). With real processes it was 2% there, and never in the calm mesh. These figures and the table's are from before the limit. The full `corvane` was not run. No format changes.

**Attacked.** In one run, relays on both sides of an honest one played `frame+spree` for 100 s, and both were avoided. Honest relays were too at times, but when they were the only path they carried the whole stream.
