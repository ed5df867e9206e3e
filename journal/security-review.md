# A second review, as the holder of 400 keys

The code was read by somebody who had not written it, with four questions: what can be replayed, what repeats after a rollback, what
harms an honest relay, and what a neighbour can make a node spend. Each finding got a test before its fix, and unless it says
otherwise below, that test was seen to fail.

| finding | how it showed | fix |
|---|---|---|
| The thief of a *retired* endpoint key could forge the other end's acknowledgements for ever, and so fence the sender. During a rotation it could work out the pad that wraps the life's key | A forged acknowledgement opened | The pad depends on the whole ciphertext |
| Any stranger could end a node whose log could not be written. The logger reports its failure with `eprintln!`, which panics | A test failed once, when a mesh of another run called its ports. Then on purpose | Such failures are ignored |
| An endpoint resumed twice from a memory snapshot repeated AES-GCM nonces | Equal nonces on different content | Half of the nonce follows from the content |
| Relays could then splice two batches into one | The trial's checker reported an altered message | The digest goes with the batch |
| 400 reporters could have 1,599 clashes a second checked on the sender's thread, of three signatures each. The cap was for each reporter | Counted | 32 a second in all |
| The sender opened any number of notes about a packet, from any neighbour. Only relays kept to the budget | By reading; the first test of it was vacuous, and the second came with the fix | The origin keeps the budget too |
| Notes of 22 bytes made an honest relay exceed its neighbour's limit on frames, and be cut off | It passed on frames small enough | No note is shorter than a report |
| Over QUIC the same happened with notes of any size, since a turn had no bound on bytes | An honest backlog ended the connection | The rest waits for the next turn |
| A relay could save up the budgets of old packets, and fill an honest relay's way back | A fresh note was lost | Late notes get a quarter of the cap |
| Anybody could have first packets of QUIC opened without limit | By reading; the test came with the fix | 2,000 a second |
| Pings beyond the cap were read for ever, at nine bytes each | By reading; the test came with the fix | The neighbour is cut off |
| A packet for flat ground could be replayed for ever | Taken 100 times of 100 | 16 visits |
| After a relay's buffer was cut to 6 MiB, one giver and a neighbour that did not answer could leave no room for anybody else | Fuzz `siege`, whose corpus now has the input | Quiet links never take the last 512 KiB |
| Below QUIC, 98 bytes of bare headers from anybody had a group of 16,800 bytes mended and cut into packets | Packets came out | A short datagram is dropped |
| A QUIC connection that was reset and replaced in one turn stayed in the library's table | By reading; not tested | Its last event is passed on |

## Choices

**Nonces.** A random nonce does not help, since the generator is in the snapshot too, and the protocol has no other source. A clock
reading makes a repeat unlikely and not impossible. AES-GCM-SIV or a hash of all the data would add a pass over every byte on the
busiest thread. So the nonce is 48 bits of counter, which is all that is needed without snapshots, and 48 bits of a keyed hash over the
envelope and the data's CRC-32. An acknowledgement is all envelope. None of the options was timed.

**Junk notes are dropped, and their sender is not cut off.** An honest relay passes on whatever a corrupt one gives it, within
the budget, and after a restart we no longer know what the budgets were. Any rule that cuts would be a way to frame it.

**Left alone: hoarded floods.** A cap for each life would stop old floods from crowding out new ones, but the receiver answers
replayed floods under its current life. Taking only the newest flood would let such an answer replace the true one. The hoard
is finite and scouts do not depend on floods, so it is stated in [security.md](../docs/security.md) instead.

## What held

No way was found to convict an honest relay without its key, to use a signature in another role, or to trip an assertion with news,
levels, reports or trails. Datagrams that were flipped, cut, dropped and replayed did not change or reorder a frame over QUIC.
