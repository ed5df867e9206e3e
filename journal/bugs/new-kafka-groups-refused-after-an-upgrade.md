# New Kafka groups were refused after an upgrade

**Found by** a reading of the fix for a lost revision.

## How it showed

A stream of format 4 had messages, and no group had been used. After the upgrade each group got GROUP_AUTHORIZATION_FAILED.

## Cause

Format 4 kept no revision before the first change, and format 5 takes none for a lost one.

## Fix

An anchor or a snapshot of format 4 without a revision gets the first one when it is opened.

## Test

`test_new_groups_start_after_an_upgrade_at_which_none_had_been_used` in `tests/test_kafka_offsets.py`, and `a_group_goes_on_from_one_stored_members_folder` in `testing/trial`.
