# Why coding over QUIC collapses on rented machines

**The question, written before the run.** [A datagram is cheap there](packet-cost-on-machines.md), so the tunnel's CPU does not explain the collapse.
Which thread or queue is full when it happens? No single host and no smaller cluster has shown it, so the test is the same 23 machines, with
a build that times each step, for four short runs.
