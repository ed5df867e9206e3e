# W14: an ended exclusion was shown for ever

**Found by** the review of 96a3072.

**How it showed.** Five minutes after a term of 30 s, the receiver still listed the relay as excluded. And a receiver that learnt of a relay's new key before the sender did
excluded that key for the rest of the old one's term, up to a day.

**Cause.** The survey went by the router's clock, which runs only while that router sends. And the receiver kept a term for as long as it was first told.

**Fix.** The survey is given the time. The receiver keeps a term for 60 s after the sender last repeated it, and takes none from a packet that [was kept back](w13-hoarded-signs-of-life.md).

**Test.** `survey::a_term_ends_at_both_endpoints` and `a_new_key_ends_a_term_at_a_receiver_that_learns_of_it_first`, in `testing/sim/tests/meddling`.

**Cost.** A receiver that has not heard of a term for 60 s may plan a refill through that relay.

**Attacked.** By reading only. A term that is repeated in each packet makes nothing grow at the receiver.
