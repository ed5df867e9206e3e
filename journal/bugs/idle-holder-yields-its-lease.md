# A healthy holder gave up its lease on an idle stream

- **Found by** an independent test of the clients. [An earlier fix](holder-that-gets-no-messages-keeps-its-lease.md) brought it.
- **How it showed.** At the third handover of the receiver, the standby took over and repeated what was unconfirmed.
- **Cause.** Any lease without a message counted as a sign of a bad path.
- **Fix.** The grant says whether a message is due (`is_at_end`), and only then does it count.
- **Test.** `test_an_idle_holder_keeps_its_lease_however_often_its_calls_end` in `tests/test_handovers.py`.
- **Cost.** None.
