# The router missed a long lone path in a vast mesh

**Found by** [the runs at scale](../thousand-machines.md#a-lone-path-among-20000-relays). Among 8,000 sinkholes the search stopped at the sixth relay of ten.

**Cause.** A redraw of the working set dropped links that trials had crossed or were on. With that mended it stopped at the seventh: each redraw brings more short paths than can be tried, so a long one is never the lightest.

**Fix.** Those links are kept, and in a vast mesh every fourth trial goes on from the end of one of the two longest trails. Five seeds then caught up after 2.2 to 3.5 s.

**Test.** `so_it_does_if_the_path_winds_in_every_rank` was expected to fail.

**Cost.** A gang that passes trials along can waste that quarter.

## Control traffic

That was the rest of K64 of [the known bugs](known-at-cdcd9d7f.md). Nothing was changed.

- **Beacons** are bounded for each link, and not for the mesh. In the scheduled mode the median relay's traffic was 3.1 KB a second among 2,000 simulated relays, and 2.8 among 4,000, while the connections doubled to 124,000.
  Their sum has to grow: any relay may lie on the only honest path, and the fallback modes cannot use one that hears no beacon.
- **Calls about membership** are one in 2 s for each relay without news, whatever the mesh's size. They cannot end, since a relay that was cut off does not know that it has missed a key's withdrawal. So a host pays for each relay that it runs.
- **A roll call at the full rate** was played once, with 600 honest relays as real processes, on eight cores with both ends. All 602 nodes answered within 9 s. The rate halved for 7 s, the longest wait was 2.0 s, and the backlog
  was gone 15 s later. The relays took some 25 s of CPU for it, or 40 ms each, which filled those cores. It was not played under attack.
