# After a lost disk, both logs outgrew their sizing

- **Found by** an independent test at the limits.
- **How it showed.** With `keep_bytes` of 400 MB and one slow reader, both folders reached 2.5 GB, where the manual allows 0.97.
- **Cause.** [For readers that a catch-up had held](w6-held-reader-overtaken.md), both ends stopped all pruning for up to a minute.
- **Fix.** Pruning goes on, by limits that are a window higher. No more than a window can have come while readers were held. The receiver's `keep_seconds` rises by the time in which the stream grows by a window, up to a minute.
  A sender that is told to hold prunes what is a window beyond both ends' `keep_bytes`, so the protocol is unchanged.
- **Test.** `a_held_reader_that_stalls_takes_neither_disk_beyond_its_sizing` in `recovery/pruning.rs`.
- **Cost.** A reader without a name that falls more than a window beyond the limits is overtaken within that minute, and not after it. A sender that backfills can hold that window beside a full one of unsaved messages.

Keeping only what the delayed readers have yet to read is not enough, since a reader that stalls has yet to read it all.

An independent test of that fix found two losses for a held reader without a name. Neither was released.

- **The window was the receiver's,** and the backlog is as large as the sender's. The leeway is now at least the backlog that arrived.
  Test: `the_leeway_covers_a_backlog_that_exceeds_this_ends_window` in `receiver/grace.rs`.
- **A backlog that arrived after readers were let go counted as growth.** A full window so cut the minute to a second. Only what follows the backlog counts now.
  Test: `only_what_follows_the_backlog_shortens_the_leeway`.

A first version told the sender higher limits in place of the hold. The simulator refuted that within 400 seeds: the sender went on by its own limits, so what the receiver kept for its readers had one copy.

**Still open.** A sender with only `keep_seconds`, or with a lower `keep_bytes` than the receiver's, still exceeds its sizing by up to a minute of the stream. The status does not tell it why it is to hold.
