# Tests that changed with quiet datagrams, held calls, elections and streams

A reader who wrote none of them compared each with its earlier form, from the diff. None was run on the earlier code for this.
No check for a lost, repeated or wrong message became looser.

| test | the change | verdict |
|---|---|---|
| `relays_that_agree_do_not_call_each_other...` | 0 calls in place of 11, and no timer | Stricter |
| `a_relay_that_is_resumed_from_a_snapshot...` | No step of the clock helps it, ten of its eleven neighbours lie, and it has 23 s in place of 2 | Stricter in its faults. **Looser in time:** a resumed relay whose clock is set used to ask at once, and now waits up to a round. No promise names the 2 s |
| `Lie::Agrees` | It echoes the roll, and forges a `Holding` | Stricter |
| Fuzz `gossip` | A call that was once held need not end | **A little looser,** as it must be, and also for one that has spoken since. The bound on open calls stays |
| `the_links_proposed_for_600_relays...` | 100 and 128 disjoint paths in place of 64 | As strict: still exact |
| `an_excused_member_names_what_it_has_set_aside...` | The leader is isolated for 50 ms, not 200 | As strict. Both are shorter than their day's timeout, and the demand is the same |
| `nothing_is_accepted_or_sent_while_the_anchors_disk...` | It also plays a long commit | Stricter |
| The carrier's tests, `tests/readers.rs`, the tests of rights, and the lab's `a_node_starts_on_the_disk...` | New arguments and shared bodies | As strict |
| The QUIC tests' `Pair` and `Early`, and loopback's `Puppet` | New arguments. The puppet asserts that time never goes back | As strict, or stricter |
| The lab's datagrams | Quiet ones wake nobody, and a volley is booked on its line up to 2 ms later, as of its true time | The same losses and times of arrival. Relays of the lab wake less for the lab's own sake, so CPU is not comparable with earlier labs |
| The simulator's kernel | Quiet datagrams wake nobody | **A little kinder than Linux:** it has one buffer for both kinds, and no alert. Only real sockets test those |
| The simulator's reaper | It is played, where it was left out | Stricter |

That reader changed three tests, and nobody else has checked them. `a_frame_that_a_relay_has_slept_through...` reads the time from a new argument, with the same bound.
`a_follower_keeps_few_links_up...` encodes one more field. The fuzz target `spread` keeps its beacons from looking confined by chance.
