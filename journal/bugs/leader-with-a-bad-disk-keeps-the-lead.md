# A leader that could not write or read kept the lead

**Found by** independent tests of the groups and of the Kafka interface, in six forms.

**How it showed.** The stream or its readers stood beside two healthy members, until somebody handed over by hand. The leader's disk
had died while the stream was idle, or failed only reads, or hung in one read of the scrubber, or died after one link between members had.

**Cause.** A leader yielded only once the others had committed without its disk. That needs a write, a commit worker that hangs, and
two followers that the leader reaches. Nothing else was ever compared.

**Fix.** Each member tells the others one [fitness](../yielding.md), from both workers, read errors, the probe and the clients' reads.
A leader hands over to a current member that has been fitter for a second.

**Tests.** `testing/trial/tests/groups/yielding.rs`, the lasting faults that end each seed of the groups' trial, and
`tests/test_leaders.py::test_an_idle_leader_whose_probe_fails_makes_way`.

**Cost.** A read error that lasts a second costs a handover.
