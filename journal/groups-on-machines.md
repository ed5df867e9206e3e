# Groups on separate machines

**The question, written before the run.** The lab imitates a power cut by undoing unsynced writes, and a dead process still resets its connections. With real syncs, real silence
and machines that are really destroyed, is every accepted message output once and in order, and how long do clients wait? The smallest test has a machine for each of six members, three for relays and one for the clients.
