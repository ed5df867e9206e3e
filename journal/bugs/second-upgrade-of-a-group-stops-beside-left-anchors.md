# A group's second upgrade passed the check and stopped the stream

**Found by** an independent test of the members' anchors.

## How it showed

Groups were upgraded from cdcd9d7f, put back on backups, run on, and upgraded again. `scree check` passed each member, and both groups stopped as outdated.

## Cause

The anchors of the first upgrade had stayed. The check for that knew only [lone ends](second-upgrade-stops-the-stream.md).

## Fix

It also refuses a member's anchor beside a folder of format 4 on which a program is running. With nothing running, the folder may be
a restored backup, whose anchor has to stay. So the manual now says that the check tells only while the old program runs, which is when the playbook asks.

## Test

`check_refuses_a_members_second_upgrade_beside_the_anchor_of_the_first` in `plain/versions.rs`.

## Cost

None.

## Still open

An upgrade that skips the check, or stops the members before it, still stops until an overrule, as that of a lone end does.
`tests/open_bugs/groups/second-upgrade-of-a-group-stops-beside-left-anchors.py` checks stopped members, and so shows it.
