# C3: a trickle of pongs made the receiver grow

**Found by** somebody who tried to break an earlier fix.

**How it showed.** A corrupt neighbour answered each ping, in order, and more slowly than they came. After one simulated minute one link waited
for 29,348 pongs. With three such neighbours a real receiver's heap went from 7 to 59 MB in 45 minutes, and its mesh thread was nearly saturated.

**Cause.** A link's open questions had no bound. Each pong counted as a sign of life, so the link was never overdue.

**Fix.** A link with 1,024 open questions gets no further ping. Packets were already bounded by their weight.

**Test.** `growth::a_trickle_of_pongs_does_not_make_the_receiver_grow`, in `testing/sim/tests/meddling`.

**Cost.** None known. On a link that long, pings are paced by the pongs.

**Attacked.** The other collections of the mesh that a neighbour can add to were read for their bounds. Only [the inbox](c3-overlapping-resends.md) was found wanting.
