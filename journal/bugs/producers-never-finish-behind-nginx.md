# Producers never finished behind nginx

- **Found by** an independent test of the clients.
- **How it showed.** With a round trip of 60 ms, each call was cut after 1 MB, before any answer.
- **Cause.** Each call resent everything at once.
- **Fix.** A cut without progress halves what is sent beyond the bookmark.
- **Test.** `tests/test_obstacles.py::test_a_producer_that_is_cut_before_any_answer_sends_less`
- **Cost.** A few round trips of slow start after such cuts.
