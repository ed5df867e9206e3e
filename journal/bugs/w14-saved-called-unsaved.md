# W14: after a rollback, saved messages were called "never saved"

## How it showed

A tester of operations restored both folders. The sender named the positions since as `unsaved_lost`, and asked for them to be resent. They had been saved and read.

## Cause

It took all that its anchor had seen, and neither log had, for unsaved. That holds only beside a current receiver.

## Fix

If both folders are old, or the anchor's saved mark lies among them, it names those positions as `rolled_back`, and says that they may have been read.

## Test

`saved_messages_that_go_in_a_rollback_are_not_called_unsaved` in `recovery/standbys.rs`, which failed without the fix.

## Cost

One more field in the status.

**Attacked.** The tester's cases pass. In storms of restores and overrules with real processes, no saved position was called unsaved, and `rolled_back` came only after both folders had gone back. A sender on a new machine names nothing.

## Sequel: a rollback that only the receiver's anchor knows of

**Found by** a tester of [another fix](w1-backup-without-the-saved-mark.md). If the sender's anchor had gone back with its folder, or was new, `rolled_back` was empty, and no alert was raised.

**Cause.** The sender named only what its own anchor had seen written.

**Fix.** In a rollback it also names what the receiver's anchor has seen output, if that is the later.

**Test.** `they_are_named_also_if_the_senders_anchor_has_gone_back_or_is_new` in `recovery/standbys.rs` failed without the fix. It costs nothing.

**Attacked.** At 0c11043, with real processes, the positions were named with an old or new anchor, and with a backup or an empty folder at either end. Two cases still named nothing, or too little (3 of 3 each).
If the receiver restarts before the sender's backlog is saved, the second session erases the span. And saved positions that a dead backlog in the sender's backup replaces are not named, even if its anchor is intact.

## Sequel: a second session, and a dead backlog

**Found by** a tester of the last fix, as just told.

**Cause.** Each session worked the span out anew, although the first had made the receiver's anchor forget. And it began after the backlog, whoever had written that.

**Fix.** In a rollback the span only grows. It begins after the backup's saved mark, and after what the receiver's folder has, if an anchor's saved position was written by another life than the backlog.

**Test.** `a_rollback_names_what_a_dead_backlog_replaces_and_all_beyond_it_in_any_session` in `recovery/mixtures.rs` failed without the fix. The finder's three cases pass. A first draft also named what the receiver's backup held, which `a_reader_does_not_go_on_in_a_history_that_was_rolled_back` showed.

**Cost.** Seams do not tell where within the backlog the histories part, so a backlog that was saved as it is may be named too. If the backup's saved mark is itself of an abandoned history, the span may begin too late.

**Attacked.** At fc115b6, with real processes, the finder's case passes. In 15 mixtures of kept, old and new anchors, backups, empty folders and dead backlogs, the log named every replaced position.
One named unsaved ones too, which an old anchor had seen. In one the sender was restarted after it had named them, and then only the log had them: the status and the metric last for one life.
