# Making SIGKILL a power cut

**In short.** Killing a process loses none of its writes, so it does not test whether the product syncs. The lab
therefore notes how to undo each write that is not yet synced, and undoes them after the kill. That adds 6 to 15 µs to a
commit.

## The problem

A killed process loses nothing that it has written: the kernel's cache still has it. So a lab that only kills would pass
an endpoint that never syncs. And whatever fixes that must be cheap, since every command is written to a disk at both
ends.

## Options

- **Keep writes in the process's memory until the sync.** The simplest, and not built. The endpoints sync right after
  they write, so nearly every kill that finds unsynced data finds it inside `fdatasync`, when this wrapper has already
  handed it over. It would almost never tear a write. A plain `kill` would also lose data that it should keep.
- **A faulty block device or file system.** Truer, but it needs root or FUSE. Not built.
- **Write through, and note how to undo it.** The product's writes and syncs reach the kernel unchanged, and the window
  of danger lasts until the sync returns. The price is a read of the old bytes and three small writes for each commit.
  Old bytes that are all zero, as in the log's prepared segments, are not stored.

## Measured

40 KiB into a prepared file and `fdatasync`, 1,500 times each way in turn, on a busy machine
(`what_the_notes_add_to_a_commit`), two runs:

| | p50 | p99 |
|---|---|---|
| plain | 294 µs, 216 µs | 9.0 ms, 4.4 ms |
| with notes | 309 µs, 222 µs | 8.3 ms, 6.6 ms |

So 6 to 15 µs at the median. The tail was other work on the machine, and says nothing either way.

## A mistake on the way

The first version noted a rename over an existing file as a removal followed by a rename. A cut between the two notes
would have left neither file, which no real file system does, and would have blamed the log for it. It is one note now,
and a test holds it to that.
