# A group's second upgrade passed the check and stopped the stream

**Found by** an independent test of the members' anchors.

## How it showed

Groups were upgraded from cdcd9d7f, put back on backups, run on, and upgraded again. `scree check` passed each member, and both groups stopped as outdated.

## Cause

The anchors of the first upgrade had stayed. The check for that knew only [lone ends](second-upgrade-stops-the-stream.md).

## Fix

The check refuses a member's anchor beside a folder of format 4 on which a program is running. With nothing running, the folder may be
a restored backup, whose anchor has to stay. So the first upgrade notes the folder's recovery epoch in the anchor. Going back takes a cold election, and no backup has a later epoch.
Both the check and the start refuse a folder that has, before anything is upgraded.

Dropping the anchor unasked was rejected. It is the only record that saved messages were given up.

## Test

`check_refuses_a_members_second_upgrade_beside_the_anchor_of_the_first` and the next, in `plain/versions.rs`.

## Cost

None. Groups that went back to backups from before an earlier cold election can still meet the stop, which an overrule ends.

**Attacked** by an independent test of the fix. A member that was itself upgraded on an old backup refuses a newer backup of 0.4.0. The refusal now says to keep the anchor then, and to start on an empty folder.
