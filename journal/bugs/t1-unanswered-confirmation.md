# T1: the test of a forgotten confirmation failed once in 30 runs

**Found by** repeated runs of the tests on busy cores.

**How it showed.** In `a_confirmation_that_the_receiver_has_forgotten_is_repeated`, of `crates/scree`, a receiver on an empty disk had the bare position that must not be repeated.

**Cause.** By reading: the test was wrong. It killed the receiver once the status showed the confirmation, which can be before the command has its answer. A call without an answer is rightly made again.

**Fix.** The test gives the bare position through the command's `Reader`, and so can wait for the answer.

**Test.** The same. It fails if the reader repeats a bare position.

**Cost.** None.
