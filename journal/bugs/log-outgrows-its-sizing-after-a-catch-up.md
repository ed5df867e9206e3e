# After a lost disk, both logs outgrew their sizing

- **Found by** an independent test at the limits.
- **How it showed.** With `keep_bytes` of 400 MB and one slow reader, both folders reached 2.5 GB, where the manual allows 0.97.
- **Cause.** [For readers that a catch-up had held](w6-held-reader-overtaken.md), both ends stopped all pruning for up to a minute.
- **Fix.** Pruning goes on, by limits that are a window higher. No more than a window can have come while readers were held. `keep_seconds` rises by the time in which the stream grows by a window, up to a minute.
  The sender is told the higher limits, so the protocol is unchanged. The same run then peaked at 941 MB.
- **Test.** `a_held_reader_that_stalls_takes_neither_disk_beyond_its_sizing` in `recovery/pruning.rs`.
- **Cost.** A reader without a name that falls more than a window beyond the limits is overtaken within that minute, and not after it. A sender that backfills can hold that window beside a full one of unsaved messages.

Keeping only what the delayed readers have yet to read is not enough, since a reader that stalls has yet to read it all.
