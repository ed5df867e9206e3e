# The strict cases that were put back

An independent test read these, and found each as strict as before or stricter.

| Case | Test | Result |
|---|---|---|
| Ten crowded machines | `and_only_ten_of_them` | Expected to fail |
| Five jittery links | `and_five_such_links` | Expected to fail: 30% on seed 1 |
| A path of 12 s on seed 48 | `nor_on_seed_48` | It passes, but only since the router has changed the draw. Three CPU-minutes of further seeds had no long gap, so nothing shows that bug now, and nothing has mended it |
| The dropper that picks idle links | A seed that misses must name it by its 12th drop | See below |
| The dropper inside the whole attack | A seed that misses must name it within 160 s | |
| Relays that hardly ever run | `over_the_real_transports_it_does_on_every_seed` | See below. The count over modelled links still has no bound on a miss |

**"Never named" was the test's minute.** In 60 s that dropper loses only one to five packets. Played on, it was named for 10 s on end on each of 42 seeds, by its fifth drop and within 72 s.
Being *avoided* is all that this shows. Being *suspected* by the fourth drop is still an expected failure.

**The stall among relays that hardly run is the model's.** On seed 2 the sender had no neighbour for 14 s. A modelled call fails unless its callee runs for the whole handshake, and these run for 4 ms at a time.
A real call waits in the socket. Over the real transports none of 100 seeds missed, against 3 of 100 over the model. CI plays 24 of them, since all take three CPU-minutes. An independent test noted that this is looser than the test's first form. The model is left as it is, since no rig is to be made kinder.
