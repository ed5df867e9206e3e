# W7: the sender's last segment was deleted while it was down

**Found by** somebody who tried to break an earlier fix.

## How it showed

The sender had accepted messages that the receiver lacked. It was killed, and its newest segment was deleted or emptied. It started again with no alarm, and
`accepted_through` had fallen.

## Cause

A gap shows only if something follows it. The anchor knew that the log had gone further, but that is as true of a backup, on which the sender must start.

## Fix

After a segment's first commit the sender makes an empty file, `SALT.last`, and its anchor's note names that salt too (`store/tag.rs`). A backup that has listed the
tag has listed the segment, and misses it only if it was sealed meanwhile, by when the anchor as a rule names a later one. So a tag without its segment, while the anchor names
the same, is damage. The sender stops and names the positions, unless the receiver has them all. With the file put back it goes on.

No fix is possible if the tag is deleted too, or the segment is cut short or filled with zeros: a backup, restored alone or over the folder, can be just that, byte for byte.
The first form of this fix took zeros for damage, and three seeds in 3,000 showed that.

## Test

`the_last_file_is_missed...` in `recovery/accepted.rs`, which failed without the fix. The three after it guard against false alarms. It was also played with real processes.

## Cost

One empty file, made anew for each segment, and no sync. So a power cut can take the tag, and a deletion after that may go unseen. A backup that missed the
last segment because a start sealed it, with nothing accepted since, stops the sender like any other damage to unsaved messages.

**Attacked.** Pruning of the tagged segment, a cut, a rollback and a failed tag were read for false alarms, and folders from three times were played. None was found.
Seed 9304283 stopped a sender too, and [the trial was at fault](t3-seeds-of-the-trial.md).

## Sequel: after a power cut, and a segment that is cut short or zeroed

Both still passed in silence. The claim above that no fix is possible was too wide: a backup differs from such a folder in its tags.

- The tag is synced, and nothing in its segment is accepted before that.
- Its name, `SALT-OFFSET.last`, has the place of the segment's far trailer. Every backup that has listed the tag has something written there or beyond. A segment that has not is damaged, and is kept unsealed, so that each start sees that.
- A backup that is restored over the folder can still bring back the blank spare. But it brings its own tag along, since a sender's folder now always has one. So beside a second tag the sender goes on.
- Whenever the sender goes on with less than its anchor has seen, as on any backup or an empty disk, it names those positions as `unsaved_lost`, in its log, status and metrics. Producers see it in `accepted_through`, as before.

`the_last_file_is_missed_also_after_a_power_cut` and `..._if_it_is_cut_short_or_zeroed_while_the_sender_is_down` failed without this. `accepted_messages_that_go_with_a_folder_are_named` tests the last point.

It costs one sync of the folder for each segment, on the commit's path, and that was not measured. A backup that missed its tag, and is restored over accepted messages in the next segment, stops the sender like any other damage to those:
that folder is byte for byte one whose segment was zeroed. Seed 11011112 showed it, one in 17,000, and the trial now counts such a restore as damage.
A segment that loses only what it grew by after its first commit, beyond its spare's size, gives the warning and no stop.

**Open, and no fix is possible:** a last segment that is lost together with its tag gives the warning and no stop. `the_last_file_is_missed_although_its_tag_has_gone_too` is expected to fail.
The test after it makes a slow backup that has the same files, byte for byte, and the sender must start on that. Only unsaved messages can go so.
The anchor cannot tell either. It knows that the log went further, which is where the warning comes from, but a restore does not touch it. Nor would it help to note the inodes of the folder and its files:
`rsync --delete` from that backup removes just those two files, and leaves all others as they are.

**Attacked.** With real processes the last segment was deleted, cut and zeroed at three places, and overwritten, both open and sealed. The sender stopped each time but one: with random bytes from the middle of an open file on, it went on and named the positions as `unsaved_lost`. After both disks were rolled back, that also named saved positions as never saved. No power cut was played. These runs came before the sender noted receipts, and the open file gave the same results afterwards.

## Sequel: the warning came too late

A tester of the operator's tools read that `unsaved_lost` was named only once the restored backlog was saved. The anchor has forgotten those positions by then, so a restart in between named nothing.
They are now named as soon as the logs agree (`they_are_named_before_the_backups_own_backlog_is_saved`, which failed before). A sender that is killed within the second before it logs that still says nothing.

## Ended by the ring

The anchor now has the unsaved batches themselves, so nothing has to tell such a folder from a backup ([journal](../ring.md)). The tag and the trailers are gone.
