# A review of shards and shared signatures

**In short.** Somebody who wrote neither read [the code across paths](code-across-paths.md) and [the shared signatures](shared-signatures.md) as the holder of every corrupt relay's key.
They found no way to change or lose data, to convict an honest relay, or to make a node panic or grow. One relay can make the receiver spend half a millisecond on each block.

| attempt | why it fails | shown by |
|---|---|---|
| A reused nonce | Each shard is sealed by itself, under the next count | reading |
| A poisoned or mixed block | The index, the code and the pieces are inside the seal. An outbox never gives an offset to other bytes, and each life has its own store of shards | `meddling::shards` |
| An acknowledged block that cannot be rebuilt | Parity acknowledges nothing. A block counts only once the receiver has its bytes, so shards that are evicted cost a resend | the same. It fails if every shard acknowledges its block |
| Unbounded memory | Shards have 16 MiB for each of two lives, arrivals 4,096 entries, and a taker 128 unsigned packets | the existing tests |
| A frame or an answer too long for an honest relay to pass on | The Merkle path adds at most 132 bytes where 3 KB are spare. The longest answer has about 690 bytes of 800 | counting |
| Another header under a known signature | Inner nodes are keyed and leaves are not. The memory of signatures compares root, signature and origin, and is dropped at a reload | the existing tests |
| A conviction by `growth_of_link` | A thief can start a link's tally afresh, but only with a packet of its own. The total then grows by more than the link did, and digests are compared only at equal counts | `no_two_honest_statements_clash` |
| A false record, by junk, late or missing statements | A packet is booked as passed only under a checked signature, and else as discarded. Each record and reload settles first. A published change carries certificates that the root has signed one by one | `unchecked_statements_never_make_a_record_false`; `meddling::shards` |
| A lower rate on an honest path, by a feigned queue | I expected this to work, since the gauge of data's waits limits all paths. Eight quick relays fed a common queue of up to 12 to 1,000 ms, beside one honest path of 2 to 12 relays. No second fell below 96% of 40 Mbit/s | six scripted runs, not kept |

**Left open.** `reed_solomon_simd::decode` has a fixed cost: 482 µs for four shards of 2 KB, and 535 µs for four of 40 KB (the tests' profile, best of 200). It runs on the receiver's mesh thread whenever parity overtakes a data shard.
A code over GF(256) with a small matrix would have no such cost. That was not built.
