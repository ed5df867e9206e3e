# A leader whose only neighbour led nowhere kept the lead

**Found by** an independent test of the mesh.

**How it showed.** The leader's link to the one useful relay was down, and the stream stood for good although both followers had that link.
A corrupt neighbour could so pin a leader in office.

**Cause.** A leader yielded only if it heard no neighbour at all.

**Fix.** While the far end is silent or messages are late, the leader [compares its links](../yielding.md) with its followers', and hands
over to one that has a link that it lacks. The sender's status tells the receiver of lateness.

**Tests.** `tests/test_leaders.py::test_a_leader_whose_only_neighbour_leads_nowhere_makes_way`, those in `crates/endpoint/src/stranding.rs`,
and the last two in `testing/trial/tests/groups/yielding.rs`.

**Cost.** Where members' links differ, an outage of the far end or an overload causes handovers, ever more rarely.
