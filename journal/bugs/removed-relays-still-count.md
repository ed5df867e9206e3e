# Removed relays still counted

**Found by** an independent test of the mesh.

**How it showed.** With 600 relays, and 430 more that had been removed, a path that only a fallback mode could use was found after 151 s instead of 6. And a provider with four relays and two removed ones was never called down.

**Cause.** A relay's number is never given out again, and `Topology::relays` counts numbers. It stood for the mesh's size in the test for a vast mesh, in the router's working set, in the test for a loop, in the relays' states,
in `scree check` and on the page.

**Fix.** `Topology::linked_relays` is the one count. An endpoint works out its mesh's shape once for each topology, and the test for a loop also leaves out relays that a removal has cut off from both ends.

**Tests.** `a_mesh_is_vast_only_while_it_has_so_many_relays`, `removed_relays_and_those_that_they_have_cut_off_change_no_shape`, `removed_relays_make_no_mesh_large` and `removed_relays_are_not_counted_and_hide_no_dark_provider`.
The bug's two scripts now give 6.3 s and 9 s.

**What remains.** Tables by a relay's number still have a few dozen bytes for each that was removed. So the limit of a million is one on numbers.
