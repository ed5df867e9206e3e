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
