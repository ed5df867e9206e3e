# A leader whose own link was narrow kept the lead

**Found by** a review of the fix for [a leader without a path](leader-without-a-path-never-hands-over.md).

**How it showed.** Only the leader's link to its relay was policed to 40 KB/s. The stream crawled, although either follower had a wide link.

**Cause.** Members compared which links answer, and not how wide they are. A follower sends nothing that would measure one.

**Fix.** A leader measures the stream's rate while messages are late, and tells its peers. If that is above zero and under a third of the rated load, it yields to a member
that has no rate from the last ten minutes, or had more than twice its own. So each member gets one try, and the quickest stays.

**Tests.** `tests/test_leaders.py::test_one_members_narrow_link_does_not_hold_up_the_stream`, and one in `crates/endpoint/src/stranding.rs`.

**Cost.** A crawl of another cause, such as an attack or a narrow mesh, now costs each end a handover for each further member, the first after 18 s. Each restarts the mesh's warm-up.
The patience doubles with each. The cure took 18 s at a sender, and 37 s at a receiver, where the sender changed its leader too (one run each).
