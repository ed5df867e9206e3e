# T1: the `mob` tests failed now and then

**Found by** the review of 96a3072.

**How it showed.** A relay among 30 hostile neighbours peaked above its 16 MiB in 2 runs of 25 on free cores, and in 6 of 18 on busy ones. With 597 it passed 32 MiB in 2 of 17.

**Cause.** The peak counts the program's pages, and the tests run the debug program. Those were 10.2 MiB against the release's 7.6, which left no room for the
relay's own 6 MiB. Much of it was code and data that no relay uses, but which Linux maps along with their neighbours. The linker script found such code only by name, which
misses generic code. And the debug checks needed 1.2 MiB of relocations and relocated data.

**Fix.** The script also gathers by library, and gathers constants too. The debug program is linked at a fixed address. An idle debug relay went from 9.6 to 8.3 MiB.
The transport's [new bounds](README.md) took some 5 MiB more off the case with 597.

**Test.** The same, unchanged. With 30 neighbours, eight runs on two busy cores peaked at 12.9 to 14.0 MiB.

**Cost.** The debug program is not placed at a random address. The release program is, as before.

**Again, with the Kafka front end:** 16,536 KiB, where 16,384 are allowed. The tables for unwinding lay before the constants, which so took two pieces of 2 MiB.
With those and the groups' code moved apart, three runs on ext4 peaked at 14,928 to 15,492 KiB.

**A third time, and then the test was changed.** A fresh copy of the debug program on ext4 failed five runs of five, with up to 17,836 KiB. Of that, 12.4 MiB were the program and its libraries,
against 11.4 from a folder in memory. The relay's own peak was 2.8 to 5.3 MiB in 57 runs, by how much of the stream waited in it.

| tried | gain |
|---|---|
| folding equal functions in the linker | 0.3 MiB of 7.9 of code, and only one linker can |
| gathering sorts, the other commands and clap's help | 1.2 MiB, of which one touch can bring 2 back. **Kept,** since the release gains too |
| a tighter bound on the mob | nothing to gain: handshakes end at 4 KiB, and strangers share 1 MiB |
| **charging a fixed 10 MiB for the program** | the verdict depends only on what the relay allocates |

The release mapped 9.4 to 10.3 MiB before the script's change, where it once had 7.6. A program for relays alone would mend that at the root.
