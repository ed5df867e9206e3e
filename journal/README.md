# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice, and the wrong
guesses. A figure here belongs to the code of its day. [The benchmarks](../docs/benchmarks.md) have the present ones, and
[the glossary](../docs/glossary.md) explains the terms.

## The stream

- [A mesh that carries bytes, under a stream that trusts nothing](two-layers.md)
- [Recovery: one handshake for every kind of start](stream-recovery.md)
- [The log: what a commit costs, and what a start must read](stream-log.md)
- [A second sync before every receipt](second-sync.md)
- [Two gaps in recovery: a late fence, and saved data that was hidden](fencing-and-doubt.md)
- [What a restart waits for](restart-time.md)

## Routing

- [Flat ground or shaped](flat-ground.md)
- [Excuses are free, so they cannot be trusted](blame.md)
- [A fixed or an adaptive number of copies](number-of-copies.md)
- [More than three copies](more-copies.md)
- [Whole copies or an erasure code](copies-or-erasure-code.md)
- [Reports that stream back, or reports collected on a stall](streamed-or-collected-reports.md)
- [Packet size against wait](packet-size.md)
- [Narrow links and throttles](narrow-links.md)
- [Measuring a link's width with one packet](link-width.md)
- [Links that narrow all at once](narrowing.md)
- [Knowing the next lane before it is needed](watched-links.md)
- [Bad luck is not evidence](bad-luck.md)
- [Finding the only path when everybody lies](elimination.md)
- [When a new lane starts slowly](slow-start.md)

## Evidence and keys

- [Records with no allowance](evidence.md)
- [Where evidence is kept](exclusion-archive.md)
- [Changing keys and members under a running stream](changing-keys.md)
- [A second review, as the holder of 400 keys](security-review.md)

## Links

- [Links: one thread, TCP and rustls](links.md)
- [TCP or QUIC under packet loss](tcp-or-quic.md)
- [Lossy links with no setting](lossy-links.md)
- [What a loss weighs](weight-of-a-loss.md)

## Speed and scale

- [The threads of an endpoint](endpoint-threads.md)
- [Where the wait goes, beyond the links](fixed-costs.md)
- [An endpoint that is short of CPU](overload.md)
- [Halving the mesh thread, and 400,000 a second](mesh-thread.md)
- [Planning in a mesh of 200,000 relays](valley.md)
- [A relay's memory, and a crowd at its door](relay-memory.md)
- [One lab across many machines](many-machines.md)

## Operators and clients

- [Watching without slowing the stream](watching.md)
- [The Python client](python-client.md)

## Testing

- [A simulator that runs the real code](simulator.md)
- [Making the attacks hurt](attacks.md)
- [Faulty links for 600 real processes](lab-links.md)
- [Making SIGKILL a power cut](lab-power-cuts.md)
- [Checking from outside](witness.md)
- [Thirty minutes under attack](soak.md)
- [Fuzzing code that is mostly signatures](fuzzing.md)
