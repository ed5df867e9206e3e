# Two producers under one name

The sender skipped repeats by number, and told every call of a name that name's counts. So two programs that each sent a message 1 were
both told "saved", with a valid receipt. Python's refusal of a used name did not help when both had connected before either sent.

| option | why not, or why |
|---|---|
| One writer at a time, fenced by a token | A restarted program is a new writer, and its true resend cannot be told from a twin's. Two that load one stored token are twins again |
| Compare each repeat with the log | Fails after pruning and during a refill, and each reconnect would search the log |
| A running hash in each answer, which clients compare | Every client needs the same hash. Python's standard library offers CRC-32, which is short, and cryptographic ones, which we expected to be dear at 400 MB/s (not measured). The logic would be in each client, outside the simulation |
| **A running checksum that the sender compares, for each call** | Clients hold an opaque bookmark and hash nothing. One piece of code, which the simulation runs |

The checksum is a sum of per-message hashes and not a chain, so that it can be walked backwards. Two callers need that: one that resumes
with a number alone, as both clients already allowed, and one that has sent fewer messages than the stream has. For those the sender reads
its log back from the producer's last position. If that is pruned, the answer is `UNVERIFIABLE`, never "saved".

Each run in a batch carries the checksum, for 9 or 13 bytes. The first plan was for each end to add it up by itself, with no change to
batches. But two ends that leave format 1 at different checkpoints would then differ by a constant for ever, and so would a name that is
forgotten while a message of its own is in flight. Carrying it also spares the receiver the hashing.

The price: a new call must resend what is accepted and unsaved, where it used to skip it. Both clients made a new call after every
`WINDOW_FULL`, which would now have cost up to 64 MiB each time, so they stay on the call instead.

Calls without a bookmark behave as before. They may overlap their own requests freely, and there is nothing to compare that with.

The checksum of a 1 KiB message took 0.15 to 0.18 µs, where the sender spends about 3.8. Four alternating runs through one relay, on a machine
with twice as much load as cores, could not tell the two versions apart. Offered 40,000 a second, the sender took 11.7 to 15.5 µs a message
before and 11.2 to 18.3 after. Offered 400,000, which neither reached there, it saved 120,000 to 252,000 before and 182,000 to 248,000 after.
