# A former single machine never joined its group

**Found by** an independent test of the operator's tools.

**How it showed.** The machine that an evacuation had left became a new member, with a new key, an empty data folder and its old anchor. It ran as a second single endpoint, and the group never elected.

**Cause.** A single end's anchor beside an empty folder was taken for that of the end that is growing, which must first catch up alone.

**Fix.** Only the first seat can be that end. Any other retires such an anchor, and keeps its ring.

**Test.** `a_machine_that_was_once_the_lone_end_joins_on_an_empty_folder` in `testing/trial/tests/groups/storage/growth.rs` failed without the fix.

**Cost.** None.

## The first seat

The same machine, given the first seat of a running group, still ran alone, and the group stayed one member short. Real processes showed that at both ends.
A single endpoint now notes its keys in its anchor, also those of a rotation. A member with another key and an empty data folder retires that anchor.
`a_machine_that_was_once_the_lone_end_takes_the_first_seat_again` in `crates/scree/tests/plain/procedures/growth.rs` failed without that.

An anchor that only 0.4.0 has used names no key, and has to be moved aside by hand, as the guide says.
A sender that is replaced in place, has lost its data folder and grows, all before one start, likewise leaves its unsaved messages in the ring. Producers resend them, as after a lost machine.

## On a backup

An independent test brought that machine back with its anchor and a backup of its data folder. It refused to start, since it could not grow whole, and it could no longer run alone.
A member that cannot be the end that grows now sets aside what only its anchor has, as a site with several streams already did. An anchor of another stream is still refused.
`so_it_does_on_a_backup_that_its_anchor_has_left_behind_and_keeps_what_only_that_has` failed without that.
