# `Describe` named an end short of what had been read

**Found by** an independent test of the core. It came with [the fix of "now"](now-skips-what-came-during-an-outage.md).

**How it showed.** A reader had position 105, and a later `Describe` said 100, just after the receiver's machine was replaced. With no fault, 2 calls in 16,414 fell a few positions short.

**Cause.** `Describe` promises that nothing beyond its end had been saved or read. It had been given the end that "now" uses, which errs low on purpose.

**Fix.** A receiver that is caught up at the call names what it has then. Any other names what it has once it is caught up, as 0.6.0 did. Rust's `describe` no longer lowers that.

**Test.** `test_describe_names_no_end_short_of_what_was_read_from_a_lost_machine` in `tests/test_starts.py`.

**Cost.** A call that comes while the receiver catches up, or that is repeated, includes the backlog of an outage. It is no start for a read: `Locate` is.
