# The last check of 0.6.0

**Summary.** This records an independent check of one commit against [the list of promises](promises-0.6.0.md), by a model that wrote none of the product.
The final runs have yet to be played. The storms, `nemesis`, the streams' check and the known bugs have a record of their own.

## Before the last changes

These ran d9206f27 without link-time optimisation, on four cores of a busy machine, so their waits say little. No message was lost, repeated, reordered or altered.

| Check | Result |
|---|---|
| The independent `upgrade --may-wait`, from c8e918b0 (seed 64000) and from cdcd9d7f (64008) | 6 of 6 each |
| `bench/upgrade` from c8e918b0: single ends and groups, a chain of five relays, half of the relays left old, 0.5% loss (64001 to 64004) | 4 of 4 |
| The same with relays of cdcd9d7f among new ones (64005), and with a whole mesh of it (64006, 64007) | 3 of 3 |
| `scree backup` under load, of single ends and of members: 8 of running ends of 0.5.0, and 20 just as a node was killed | Each had all that had been read when it began. 12 were restored, six of them to all three members of a group, and the stream stayed whole |
| `--verify` after a flipped bit, a cut, an addition or a removal in sampled files of six backups | All failed, except four junk bytes behind the end of a sealed file, which harm no message |
| Four streams at rest for 15 s, and then a kill, an empty disk, a freeze or all but one path stopped, with single ends and groups | No finding at rest. The next message of each stream was saved within 2 s. One `send` began before its sender listened, and failed as documented |
| Heartbeats of a resting stream, for 40 s | 252 to 256 ms old, as in 0.5.0. At a load average of over 100 some were up to 846 ms old |
| `bench/soak field --seconds 70` (64009), at a load average of 200 | All 2,800,000 messages were right. It fell 47 s behind |
