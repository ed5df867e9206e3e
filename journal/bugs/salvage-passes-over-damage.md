# A salvage passed over a damaged message, and took another stream's

- **Found by** an [independent test](../attacking-the-senders-fixes.md) of `scree salvage`.
- **How it showed.** One of three accepted commands had rotted in a replaced sender's folder. The command submitted two, said "all saved" and exited with 0. Given another stream's anchor, it put that stream's command into this one.
- **Cause.** Damage was judged by the positions in a file's name, and the open file has none. Only a data folder was asked for its stream.
- **Fix.** A log must have every position from its checkpoint to its last batch, and any damage makes the exit status 1. An anchor names its stream, and a single file has that of its folder.
- **Test.** `a_message_that_has_rotted_is_not_passed_over_in_silence...` and the first test in `plain/salvage.rs`.
- **What remains.** Rot in a log's last batch looks like a torn write, which only the anchor can tell. A file that was moved out of its folder names no stream.
