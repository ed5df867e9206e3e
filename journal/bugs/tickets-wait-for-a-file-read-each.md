# After a failover, each ticket waited for a read of a whole log file

- **Found by** an independent test at the limits.
- **How it showed.** 2,000 producers had asked for the positions of messages that were saved and not yet answered. The last answer came 42 to 82 s after the leader's death.
- **Cause.** A new sender remembers no positions. Each call read the log file by itself, and two ran at a time.
- **Fix.** A read of a file serves every call whose search has come to that file (`stream/src/sender/searches.rs`). No index is kept, so memory follows the calls that wait, and a restart gains as much as a failover.
- **Test.** `one_producers_lookups_serve_all_that_wait_for_the_same_files` in `recovery/positions.rs`.
- **Cost.** None that is known.
