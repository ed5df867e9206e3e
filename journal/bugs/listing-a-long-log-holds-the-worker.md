# One tending listed the whole folder, however long the log

- **Found by** reading every chore after [the pruning of a backlog](pruning-a-backlog-stops-a-group.md). It was not seen on real processes.
- **How it would show.** A week at the full rate has 380,000 log files and as many of parity. At ten times that, a listing would take most of the endpoint's memory, and long enough for a leader to yield.
- **Fix.** Beyond 110,000 files, each tending opens the next 500 instead. A round takes as long as the gap between two listings did.
- **Test.** `a_log_that_is_too_long_to_list...` in `stream/src/store/scrubber.rs`.
- **Cost.** In such a log, missing parity is noticed only by the slower check of parity.

## Work that still grows

| Step | Grows with | Why it stays |
|---|---|---|
| Finding what is beyond `keep_bytes` | the files that are kept, in memory | It needs a running sum that allows for overlaps and hidden files. No commit waits for it. |
| `Log::reach`, twice a minute | the same | It is as cheap, and rare. |
| Comparing repeats that are in no cache | the producers that repeat, each reading for itself | It reads only near the name's last message, unless the repeats are old. |
| A search by time | a 2,048th of the log | It now goes on where it was. |
| A start's listing | the files | It has to know them. |
