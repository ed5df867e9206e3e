# A read from a time never began if its search took over 15 s

- **Found by** an independent test at the limits.
- **How it showed.** On a slow disk, `scree read --from TIME` said every 15 s that the receiver does not answer. Python's readers and Kafka's lookups make the same call.
- **Cause.** The client gave each `Locate` 15 s, and the receiver forgot a search with its call.
- **Fix.** The receiver remembers what its last 256 searches have passed, each with a mark that proves it to be of the present history. Calls for the same time share one search.
  The client doubles its wait up to two minutes, and says that the search goes on. The tester's read then began after 22 s, which is what reading that log takes.
- **Test.** `a_search_by_time_that_is_asked_again...` in `plain/positions.rs`.
- **Cost.** A client whose search has timed out takes up to two minutes to notice a receiver that has died behind a proxy.

The first search of a stream still reads all that is older than its time, since the index is built from then on. A new leader begins again.
