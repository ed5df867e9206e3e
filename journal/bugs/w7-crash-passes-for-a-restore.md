# W7, sequel: a crash made a kept folder pass for a restored one

**Found by** a tester of [the fix for backups with a gap](s4-backup-with-a-gap.md), which brought it.

## How it showed

The sender was killed as it moved its tag, and one accepted message was then damaged. The next start dropped all later accepted messages, and named them as `unsaved_lost`, where it should have stopped.

## Cause

Two tags are the sign of a backup that was restored over the folder. But the new tag was made before the old one was removed.

## Fix

The tag is renamed.

## Test

`no_crash_leaves_a_second_tag` in `recovery/accepted.rs` crashes at each step, and failed without the fix. The tester's script passes.

## Cost

None.

**Attacked.** It held at 617d3c6. A real sender was killed at a rename or a sync as it began a segment (3 runs), had its renames fail (1), or was killed later (4). With an accepted message damaged, it stopped each time. Power cuts were not tried.
