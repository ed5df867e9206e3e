# A long request starved at a full window, and so did one whose producer had been away

- **Found by** two independent tests.
- **How it showed.** Short requests kept the window full. A request of over a quarter of it was never accepted. Nor was one of a tenth, if its producer had once been away for three windows' time.
- **Cause.** No more than a quarter was ever kept for a request. An absent producer lost its room and kept its turn, so no room was kept for it again.
- **Fix.** A producer whose turn has come gets its room back when it asks again. If a quarter is not enough, all that it needs is kept, for one request at a time.
  That lapses 3 s after its last offer or the last receipt, so neither a producer that has left nor an outage keeps others from the window.
- **Tests.** `short_requests_that_keep_it_full...`, `a_long_request_holds_up_others_only...` and `it_then_gets_room_for_its_request_again` in `sender/window.rs`.
- **Cost.** Others wait while the window drains for such a request, and up to 3 s more if its producer leaves. One that asks less often than every 3 s can still starve.
