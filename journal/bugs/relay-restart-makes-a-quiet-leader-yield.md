# A relay's restart made a quiet leader yield

**Found by** an independent test of the clients. [Yielding](../yielding.md) had brought it in.

**How it showed.** The sender was down, and the relay restarted. The healthy receiver group changed its leader, and the new one served no reader until the sender was back.

**Cause.** The leader kept its dead connection. It left the timing of that to the layers above, which had nothing to send. So it lacked a link that its followers had dialled anew.

**Fix.** A leader that tries an idle link closes it if the heartbeat is not answered, as a follower does.

**Test.** `tests/test_leaders.py::test_a_relays_restart_costs_a_quiet_group_no_leader`.

**Cost.** None.
