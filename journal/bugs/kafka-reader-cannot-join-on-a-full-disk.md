# A named Kafka group could not join on a full disk

**Found by** independent tests of the disks and of the Kafka front end.

## How it showed

The group whose commits would have freed the disk got nothing.

## Cause

Its member made the table longer than its file's last block.

## Fix

The file is 8 to 16 KiB longer than the table. Once it cannot grow, that room is for the groups in `readers`.

## Test

The test in `crates/kafka/src/groups/shelf.rs`.

## Cost

Each commit writes that much more, twice.
