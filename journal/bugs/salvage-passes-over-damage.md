# A salvage passed over a damaged message, and took another stream's

- **Found by** an [independent test](../attacking-the-senders-fixes.md) of `scree salvage`.
- **How it showed.** One of three accepted commands had rotted in a replaced sender's folder. The command submitted two, said "all saved" and exited with 0. Given another stream's anchor, it put that stream's command into this one.
- **Cause.** Damage was judged by the positions in a file's name, and the open file has none. Only a data folder was asked for its stream.
- **Fix.** A log must have every position from its checkpoint to its last batch, and any damage makes the exit status 1. An anchor names its stream, and a single file has that of its folder.
- **Test.** `a_message_that_has_rotted_is_not_passed_over_in_silence...` and the first test in `plain/salvage.rs`.
- **The last batch.** Each commit is followed by an entry that says that it was synced, and the salvage ignored those. They now give the open file its positions. If rot has taken
  that entry too, the bytes after the last intact record are reported, and the exit status is 1 unless an anchor is given. A file outside its folder needs `--stream-id`.
- **What no reader can know.** A log whose end is cut off or zeroed together with that entry has the bytes of one that ended there. Only the anchor can tell.
