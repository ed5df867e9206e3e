# A small MTU between members stopped their group

**Found by** an independent test of the groups.

**How it showed.** Packets of over 1,400 bytes were dropped without ICMP. Heartbeats passed, and no message of 1 KB was saved.

**Cause.** The members' connections lacked the mesh's fallback to smaller segments.

**Fix.** They use the same code, for dialling and for that fallback.

**Test.** `tests/test_leaders.py::test_members_cross_a_network_that_silently_drops_large_packets`.

**Cost.** On such a network each connection stalls for 2 s once or twice, also under a new leader.
