# T1: the tests of thieves could wait for ever for one to get in

**Found by** repeated runs of the tests on busy cores.

**How it showed.** The two tests in `crates/scree/tests/plain/thieves.rs` "gave up waiting until a thief has got in", in 3 of 9 runs with 32 tests at once on seven busy cores. The nodes had refused every call for a minute.

**Cause.** The tests were wrong. After each start they wait for a thief to get in. The sender starts last, and once it and its relay have vouched for themselves, every name is guarded. So a thief had only those moments.

**Fix.** The sender's relay is paused until a thief has got in at the sender.

**Test.** The same two.

**Cost.** None.
