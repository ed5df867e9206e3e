# Members dialled from the host's default address

**Found by** an independent test of the groups, as a lead.

**How it would show.** On hosts with several addresses, a firewall that admits only the members' own would keep them apart.

**Cause.** Their transport did not tell the mesh's dialling code where it listens.

**Fix.** It does, and falls back to the routed address as the mesh does.

**Test.** `a_member_dials_from_the_address_that_it_listens_on` in `crates/group-net/tests/loopback.rs`.

**Cost.** None.
