# A producer hung after an undone withdrawal

**Found by** an independent test of several streams and groups.

**How it showed.** An idle producer's next message was saved, and it was never told.

**Cause.** The sender forgot its calls when it was retired, but a call ended only with a change of the term's number, which came back the same.

**Fix.** Periods of service are counted, and a call ends with its own.

**Test.** `a_producer_that_was_idle_through_a_withdrawal_and_its_undoing_gets_its_answers` in `withdrawals.rs`.

**Cost.** None.
