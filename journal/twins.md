# Two producers under one name

The sender skipped repeats by number, and told every call of a name that name's counts. So two programs that each sent a message 1 were
both told "saved", with a valid receipt. Python's refusal of a used name did not help when both had connected before either sent.

| option | why not, or why |
|---|---|
| One writer at a time, fenced by a token | A restarted program is a new writer, and its true resend cannot be told from a twin's. Two that load one stored token are twins again |
| Compare each repeat with the log | Fails after pruning and during a refill, and each reconnect would search the log |
| A running hash in each answer, which clients compare | Every client needs the same hash. Python's standard library offers CRC-32, which is short, and cryptographic ones, which we expected to be dear at 400 MB/s (not measured). The logic would be in each client, outside the simulation |
| **A running checksum that the sender compares, for each call** | Clients hold an opaque bookmark and hash nothing. One piece of code, which the simulation runs |

The checksum is no chain of hashes, since it has to be walked backwards. Two callers need that: one that resumes
with a number alone, as both clients already allowed, and one that has sent fewer messages than the stream has. For those the sender reads
its log back from the producer's last position. If that is pruned, the answer is `UNVERIFIABLE`, never "saved".

Each run in a batch carries the checksum, for 17 or 21 bytes. The first plan was for each end to add it up by itself, with no change to
batches. But two ends that leave format 1 at different checkpoints would then differ by a constant for ever, and so would a name that is
forgotten while a message of its own is in flight. Carrying it also spares the receiver the hashing.

The price: a new call must resend what is accepted and unsaved, where it used to skip it. Both clients made a new call after every
`WINDOW_FULL`, which would now have cost up to 64 MiB each time, so they stay on the call instead.

Calls without a bookmark behave as before. They may overlap their own requests freely, and there is nothing to compare that with.

The first checksum, a sum of XXH3 hashes, took for a 1 KiB message 0.15 to 0.18 µs, where the sender spends about 3.8. Four alternating runs through one relay, on a machine
with twice as much load as cores, could not tell the two versions apart. Offered 40,000 a second, the sender took 11.7 to 15.5 µs a message
before and 11.2 to 18.3 after. Offered 400,000, which neither reached there, it saved 120,000 to 252,000 before and 182,000 to 248,000 after.

## Payloads that are made to collide

A check showed that two payloads which begin with XXH3's public secret were both reported saved. Times are the thread's CPU time for one
payload of 1 KiB in the cache, over seven rounds, on a processor with SHA, AES and AVX-512 instructions.

| option | ns | why not, or why |
|---|---|---|
| a sum of XXH3 hashes | 39 to 40 | collides with no search |
| a sum of BLAKE3 hashes, in 128 bits | 1,631 to 1,747 | a sum can be steered by many messages together: Wagner's algorithm needs about 2^22 steps and 2,000 messages |
| a sum under a secret key | | bookmarks would give its terms away unless they were encrypted, and both ends would have to keep the key |
| the batch's BLAKE3, which is computed anyway | 130 for each KiB of 32 | a resend is batched otherwise. Making the digest of per-message hashes would lose that speed, at the receiver too |
| a chain of SHA-256 | 697 to 716 | cannot be walked backwards, which names of format 1 need even for a whole resend |
| Rabin's hash: AES-256 of the checksum so far, keyed by the payload's BLAKE3 | 1,752 to 1,787 | 1 KiB is one chunk, so BLAKE3 has nothing to do in parallel |
| **the same, keyed by its SHA-256** | 842 to 858 | can be undone. A collision or a second preimage takes about 2^64 steps |

That is 0.8 µs more for each message, at the sender alone: 3% of a core at 40,000 a second, but about a fifth more than it spent before, so its
highest rate will be lower. Neither that nor a processor without SHA instructions was measured. Clients still hash nothing.
