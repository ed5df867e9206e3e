# C3: invented paths made the sender grow

**Found by** the review of 96a3072.

**How it showed.** A neighbour returned each flood's acknowledgement with 127 hops from itself to itself. Eight of them made an idle sender grow by 1.8 GB a day.

**Cause.** A path that the working set lacked was kept for the next draw of that set. Only a mesh of over 1,024 nodes is ever drawn again.

**Fix.** Such a path is kept only in a mesh that is drawn again, only if the topology has each of its links, and only among 256. The guarantee layer's hints go the same way.

**Test.** `growth::invented_paths_do_not_make_the_sender_grow`, in `testing/sim/tests/meddling`.

**Cost.** In a very large mesh a gang can fill the 256 places with true paths of its own until the next draw. That delays only the fast router.

**Attacked.** By reading only: both ways into that list go through the bound.
