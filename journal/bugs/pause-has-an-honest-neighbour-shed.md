# After a pause, a node shed its honest neighbour

**Found by** an independent test of the mesh.

**How it showed.** After each of 24 pauses of 4 s under the scheduled mode, the receiver accused its only relay of flooding and stopped hearing it. Waits reached 11 s.

**Cause.** A link was excused from the budget of frames for 3 s after a packet. That time ran out in the pause, and the packets that had piled up were too old to renew it. And an endpoint's connections have a thread of their own,
which judged frames before the machine had seen them.

**Fix.** The 3 s run only while the link is heard: a silence counts for 250 ms at most. That also covers an outage, or a pause of the neighbour. A flooder can put its 3 s off, and gets no more.
An endpoint sheds a caller only once its machine has answered the frames that overdrew.

**Tests.** `what_has_piled_up_in_a_pause_is_excused_and_a_flood_no_longer_than_without_one` and `a_caller_is_shed_only_once_the_machine_has_answered_its_frames`. In the bug's script nobody is shed, and the waits are 0.2 to 1.4 s.

**What remains.** A backlog of expired packets that takes over 2 s to arrive, at more than 200 a second, can still be shed. That is by reading.
