# W8, sequel: a true mark was called pruned after a crash in mid-commit

**Found by** a tester of the clients.

## How it showed

A quiet stream had pruned all it had. The receiver was killed in the next commit, and came back before the sender. An `allow_behind` follower that had missed nothing was told that its position was no longer kept.

## Cause

A mark is checked against the log, or against the log's end. That end was the hidden write's, and not the one that readers are shown.

## Fix

The horizon has the mark of the end that it shows.

## Test

`the_mark_before_a_write_in_doubt_is_checked...` in `recovery/marks.rs` failed without the fix. The tester's script passes.

## Cost

None.

**Attacked.** It held with all pruned and the receiver killed at three syncs of a commit in turn: the true mark passed, and forged ones at and after it were refused.
