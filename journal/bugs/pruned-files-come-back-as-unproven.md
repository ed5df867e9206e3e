# A backup over a receiver's folder brings pruned files back as unproven

**Open.** Found by the simulator: `scree-trial --from 8589934618 --seeds 1` at the commit that adds this file. Any change of the protocol gives that seed another course.

- **How it shows.** An old backup is restored over a receiver's folder. Its files have positions 17 to 198, both ends have pruned through 274, and the named reader has confirmed more than that.
  The receiver then calls 17 to 183 unproven. A reader from position 1 is told so, where it should hear that they are no longer kept. Nothing is lost.
- **Cause, by reading.** The start goes back to the backup's low watermark, and the gap hides the old files. `Chores::tend` spares hidden files below the far end's low watermark, since no backfill can prove them.
- **Tried.** A story with the same restore did not show it, before or after the changes to pruning. The seed also has an unreadable sector just before. So it is not known whether earlier versions have it.
- **Test.** `a_backup_over_a_folder_brings_no_pruned_files_back_as_unproven` in `seeds.rs` plays that seed, and [is expected to fail](../changed-tests/pruned-files-seed.md).
- **Next.** Files that the receiver's own low watermark had passed before they were hidden need not be spared. That must not let go of files that were spared before, and whose stamp the backup lacks.
