# A second upgrade passed the check and stopped the stream

**Found by** an independent test of the operator's procedures.

## How it showed

The stream was upgraded from 96a3072, put back on backups, run on, and upgraded again. Both ends stopped as outdated.

## Cause

The anchors of the first upgrade had stayed, and remembered messages that going back had given up. A start cannot tell that from two old
backups beside current anchors, where it has to stop.

## Fix

`scree check` can tell, since it runs while the old program holds the folder. It refuses, and says to remove the anchors. So does the manual's way back.

## Test

`check_refuses_a_second_upgrade_beside_the_anchor_of_the_first` in `plain/versions.rs`.

## Cost

None. An upgrade that skips the check still stops until an overrule.
