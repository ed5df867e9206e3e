# The new data path on rented machines

**The question, written before the run.** The prototype of coding over QUIC gained on one host, and [collapsed on 23 machines](collapse-on-machines.md). The simulator
says that the new router and links do not, but its stalls were fitted to the old ones. Do they hold the full rate there, and does QUIC or TCP give the shorter tail?
No single host has those stalls, so the test is the same 23 machines, for a few short runs.
