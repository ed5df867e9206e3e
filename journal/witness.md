# Checking from outside

**In short.** We wanted a check that shares no code with the product. The *witness* is a set of clients that record all
that they send and get, and a judge of that record. Its *drills* start real meshes and harm them. It found no lost or
wrong message, but it did find stalls, and it was itself wrong in four ways.
[testing.md](../testing/README.md#the-witness) lists the drills and the checks.

**Problem.** The simulators and the lab's checker were written with the product, and could share its blind spots. None
of them ran two senders at once on real sockets, or filled a real file system.

**Record first, judge afterwards.** Whether a receipt covers a message, or one message overtook another, depends on
positions that are known only once the stream is read. So the clients only record, and the judge makes two passes. That
also makes each check testable with a dozen hand-written events. The cost is memory that grows with the run, so it suits
minutes and not a soak.

**Would it notice?** With `fsync` made a no-op and the power of both endpoints cut, it raised seven kinds of breach.

**The fenced sender.** The `twins` drills run two senders from copies of one disk, of which one is *fenced*, that is,
stopped for good. They stalled in three runs of three. The receiver addresses its packets to "the sender", and a fenced
one still answered for that name. Addressing packets to one process would have changed the wire format for a rare case.
Ending the fenced sender's mesh loop took a dozen lines, after which the two drills took 16 and 18 s.

**Where the witness was wrong.** Each of these failed a drill although the product had kept its promise.

- It held a message's place in the order from its acceptance, even if the sender's disk was lost before it was saved.
  Such a message is resent and goes later. Now only those lose their place, and a test covers both sides of that line.
- It damaged both copies of a state file and expected a start. Refusing is right, so it now damages each copy in turn.
- It expected `/status` to show pruning the instant that a read did. The status follows when the pruning job ends.
- It took a fixed count of refilled bytes to mean that two harmed files were mended, but files differ in size. Twice it
  waited for bytes that were never due. Twice it wiped the other end too early, before the background check of the log
  had reached the file that was cut short, while the status said that there were two copies. That limit is now in
  [stream.md](../crates/stream/README.md#limits).

**The second round** drilled what the operations guide promises, by following its commands from a folder that stands for
the operator's offline machine. Six of the seven new drills passed at once. The seventh hung: `scree read` with a
revoked certificate tried for ever, since under TLS 1.3 a client's handshake succeeds before the server has judged it.
The Python client already made one call on connecting, and now the Rust one does.

**Was the slow refill only a slow machine?** A refill is an endpoint fetching its past from the other after losing its
disk. Three drills had timed out under a load of over 100, and passed on free cores. On two cores beside ten busy loops,
a log of the status every 2 s showed the refill at 5 to 8 MB/s while the live stream kept up, and then not a byte for 20
s once that had a backlog. Refill queues behind up to 64 MiB of live data. Its timeout, or *patience*, doubled until it
outlasted the queue, but halved with each piece that came, so every burst of 8 MiB put it back to 2 s, and what came for
an abandoned request was thrown away.

| on a path of 80 Mbit/s, with twice that offered | refilled in 120 s | live messages in the last 110 s |
|---|---|---|
| before | 35 MB | 877,000 |
| patience stays at twice the longest wait | 104 MB | 907,000 |

One run of each. Letting the refill overtake live data would be faster still, but would cost the waits of commands, and
was not tried.

## `Lost` in a drill that ended early

On crowded cores `namesakes-in-python` twice ran out of time, with the window full, and then reported `Lost`. The judge counts all that was saved and not yet read.
Both meshes were started again from their folders and read to the end: all 91,028 claims of "saved" were in the streams. The drill's verdict now says so when it ends early.
