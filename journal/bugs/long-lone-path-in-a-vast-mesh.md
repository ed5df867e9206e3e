# The router missed a long lone path in a vast mesh

**Found by** [the runs at scale](../thousand-machines.md#a-lone-path-among-20000-relays). Among 8,000 sinkholes the search stopped at the sixth relay of ten.

**Cause.** A redraw of the working set dropped links that trials had crossed or were on. With that mended it stopped at the seventh: each redraw brings more short paths than can be tried, so a long one is never the lightest.

**Fix.** Those links are kept, and in a vast mesh every fourth trial goes on from the end of one of the two longest trails. Five seeds then caught up after 2.2 to 3.5 s.

**Test.** `so_it_does_if_the_path_winds_in_every_rank` was expected to fail.

**Cost.** A gang that passes trials along can waste that quarter. The beacons and the calls about membership are still not bounded there.
