# Handovers and restarts took an endpoint with eight streams past its memory

- **Found by** an independent test at the limits.
- **How it showed.** Each member of a sender group passed its 2.4 GB within three handovers. A single sender that restarted with eight full windows took 4.7 to 5.0 GB, where 4.0 are allowed.
- **Cause.** glibc keeps freed memory for the thread that had it, and for sizes that fit. A start, a leader and a follower each allocate batches in other threads and sizes, so their peaks added up.
- **Fix.** An endpoint looks at its resident memory ten times a second. Above a ceiling it calls `malloc_trim`, and raises the ceiling to 64 MiB above what is left. The ceiling begins at 1 GiB.
- **Test.** `roles_that_follow_each_other_take_no_more_than_the_largest` in `node/src/process/memory.rs`.
- **Cost.** None below 1 GiB, and none once the process has stopped growing. A trim holds each arena's lock while it frees that arena's pages. The node's crate now has one unsafe call.

| Option | Why not |
|---|---|
| A fixed `M_MMAP_THRESHOLD` of 16 or 64 KiB | It cured both cases in the tester's runs. But each batch then costs a mapping and a fault for each page, at any size of the process. |
| One arena | It did not help. |
| jemalloc or mimalloc | A global allocator changes the relays too, whose memory is measured in single MiB. Neither was tried here. |
