# Healed relays stayed shunned for minutes, and a second last neighbour went unused

**Found by** the simulator's tests ([the way out of a stall](../out-of-a-stall.md#what-is-left)).

**Cause.** A relay that had dropped half of its packets was remembered as long as one that drops 1 in 2,000. And with one lane no relay counted as shared, so the probes did not look for a second.

**Fix.** A record fades the sooner, the higher its rate of drops, since such a relay is soon found out again. A lone lane counts as shared if a second was wanted.
On 15 seeds the wait is 1.0 to 1.75 times the calm one 9 s after a sweep, while exclusions still run, and 0.95 to 1.3 after 80 s. Up to nine relays of 40 are still avoided then.
The first two copies shared a last neighbour too often on 3 meshes of 40, and now on 2. In those two both neighbours are found and used.

**Test.** `a_sweep_through_all_relays_leaves_the_mesh_as_it_was` was expected to fail. Seed 23 of `the_receivers_last_two_neighbours_get_one_copy_each_in_another_mesh` fails without the second fix.
