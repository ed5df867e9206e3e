# A further stream aged while its site had no leader

**Found by** an independent test of several streams and groups.

**How it showed.** `main`'s volume was away at two members for longer than `keep_seconds`. No reader was served, and afterwards 5,000 unread messages were pruned.

**Cause.** The stream kept a leader of its own, which the process set aside without telling its machine. A fenced or retired stream was not told either.

**Fix.** `Leadership` tells the machine whether it is served, and one function, `Receiver::can_be_read`, decides both its ages and what it says to the sender.

**Test.** `a_stream_that_runs_and_is_not_served_does_not_age_at_either_end` and `a_full_receiver_lets_its_readers_in_since_only_their_time_makes_room` in `recovery/pruning.rs`.

**Cost.** A receiver that is full, and lacks saved messages, no longer makes room by ageing what nobody can read. It waits for an operator.
