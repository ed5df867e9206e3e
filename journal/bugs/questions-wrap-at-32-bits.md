# The sender's count of questions would have wrapped

- **Found by** reading, in an independent test at the limits. It was not seen on real processes.
- **How it would show.** After 2^32 questions every new one would count as answered. A displaced sender could then give old counts, and prune without asking. Clients can cause one question in each round trip, so that takes seven weeks at the least where a round trip is a millisecond.
- **Fix.** The sender counts in 64 bits. The status still has 32, and an echo stands for the last question that fits it.
- **Test.** `an_echo_answers_its_own_question...` in `stream/src/sender/echo.rs`. It covers the arithmetic alone.
- **Cost.** None. The protocol is unchanged.

Two other counters were read. At the 2^30th call of a connection, `h2` fails `poll_ready`, and `tonic` then connects again. No position is cut to 32 bits, except for differences within a batch. Neither was played.
