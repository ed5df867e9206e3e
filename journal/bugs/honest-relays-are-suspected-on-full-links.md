# Honest relays were suspected on full or lossy links

**Found by** an independent test of the paths, on real processes. It was new with [the suspects](honest-relays-are-named-like-droppers.md).

**How it showed.** With no attacker, up to all four relays were suspected within 20 s, on links of 2 Mbit/s that were offered more, or with 2% loss and jitter.

**Cause.** An honest relay discards what a full link has no room for, and a connection that is replaced loses packets and reports. Such losses were weighed against the mesh's usual rate of charges, which is near zero without an attack. Only sieges had been measured.

**Fix.** A loss counts towards a suspicion only if every link of its way kept working, had no hint of a stall, and was not lately full. A plea, or a loss without a signature, also needs a stream that keeps up. All others still move routes.
Demanding for every loss that a later packet was served, and little lost, was tried first: only two of six droppers beside the sender were then suspected.

**Test.** `nobody_is_suspected_for_links_that_are_full_or_lossy_or_falter` fails without the fix. Nine real runs of the two forms suspected nobody; the last form lies between them.

**Cost.** A dropper that makes its links look full is avoided, but not suspected. The figures in [the journal](../accused-and-witnesses.md) are from before this.
