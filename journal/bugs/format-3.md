# The earlier program opened folders that it would misread

**Found by** a developer, while working on a related bug.

## How it showed

After the fixes for W2, W7 and N8 a folder still said `format-2`, and the program of 96a3072 started on it. By reading: it knows no `ties`, so it would serve the dead
branches and torn requests that are only hidden. It would overlook the accepted messages in an `.unread` file. And it would leave seams out of its checkpoints, so that after
a second upgrade the two ends could take one history for two.

## Cause

Each new marker was made to parse as something harmless, and that was taken for being understood.

## Fix

The folder is format 3. One of format 1 or 2 is carried on, and marked at its first start.

## Test

`a_folder_of_format_2...` in `plain/versions.rs` starts on folders that 96a3072 wrote, with unsaved messages, and demands the mark. That program itself was seen to refuse both
ends' marked folders.

## Cost

Going back to the earlier program takes backups from before the upgrade.

**Attacked.** By reading only: the test of a later format is as strict as before. The `.doubt` file that has come since needs no new format.
