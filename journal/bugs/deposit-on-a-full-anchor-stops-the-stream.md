# A deposit on a full anchor stopped the stream

- **Found by** an independent test of the core, as a lead from reading. It was shown in the trial, and not on real processes.
- **How it showed.** A single receiver saved messages beside a full anchor disk, until the sender deposited [Kafka's fences](kafka-producer-goes-on-after-a-failed-record.md). Then it saved none, of any producer. Its status named the anchor.
- **Cause.** A first or longer deposit needs room. It went before all appends, and so did each retry.
- **Fix.** A deposit that has failed is tried again only when there is nothing else to commit. It is still not answered until it is stored.
- **Test.** `a_deposit_that_a_full_anchor_cannot_take_holds_up_no_message` in `testing/trial/tests/recovery/accepted.rs` stalled without the fix.
- **A second case.** After the sender's next start, no Kafka producer got an answer. The new session only asked what is kept, but the receiver still held the failed value, and answered nothing before that was stored. A request now replaces the one before it. No producer had been told of the fence that is dropped so. The test is `test_a_failure_that_the_receiver_cannot_store_stops_no_other_producer`.
- **Cost.** Until there is room, each retry makes new messages wait up to 250 ms. Once there is, the deposit waits for the end of any backlog.
