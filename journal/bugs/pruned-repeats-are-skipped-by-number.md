# A call without a bookmark has pruned repeats skipped by their numbers (open)

- **Found by** reading the code.
- **How it showed.** Two programs use one name, and the sender has pruned the first one's messages. The second sends another message 2, and is told that 2 are saved.
- **Cause.** The stream keeps one checksum for each name. That verifies a resend from message 1, or from a bookmark. For any other, the checksum before it is unknown, and each content fits one.
- **Fix.** None is possible without stopping true resends, which are the same bytes to the sender. Those are what a plain producer sends after any outage that outlasts the sender's retention,
  and it could then never go on. The wrong answer takes two programs under one name, which the API has always ruled out for calls without a bookmark.
- **Test.** `test_other_content_under_a_pruned_number_is_refused_without_a_bookmark` in `tests/test_obstacles.py` is expected to fail.
- **Cost.** None.
