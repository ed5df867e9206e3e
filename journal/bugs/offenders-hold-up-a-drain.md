# Relays that offended in turn held up a drain

**Found by** [an independent test](../attacking-streams-in-groups.md#what-was-found), on the two ends' state machines.

**Cause.** A drain needed a moment at which the receiver was known to have every case. And each new case put off the question that would have shown it.

**Fix.** The sender counts how many of its *first* cases the receiver has, and its status gives that as `cases`. A drain notes how many are listed once all messages are saved, and waits for those. If more have come meanwhile, it says so.
New cases put off the question by at most 4 s. A question after each case was rejected, since each answer lists all cases, and crosses the mesh against the stream.

Exit code 0 means what it did: all that was listed when the messages were saved is at the receiver. A case could always follow the drain's last look. The status still warns of any that is uncopied.

**Tests.** `relays_that_offend_in_turn_do_not_hold_up_a_drain` was expected to fail. It now demands at every step that the count covers all cases over 5 s old, and none that the receiver lacks.
`tests/test_evidence.py` plays the command behind a proxy that makes up such counts. Nothing plays it among real offenders.

## Two kinds of evidence that did not cross

An independent test found the first on real processes, and the second by reading.

- **A sender without `main`** passed on no case, since the notes needed that stream's session. Any stream's now serves. A receiver without `main`'s folders still gives no answer, as it has its cases only in memory. The test is in `tests/test_evidence.py`.
- **A case of the receiver's own,** whose one note was lost, waited up to ten minutes for the sender's next digest. The receiver now asks until it has an answer. The test is `a_case_of_the_receivers_does_not_wait_for_the_senders_next_digest`. Its status does not warn meanwhile.
