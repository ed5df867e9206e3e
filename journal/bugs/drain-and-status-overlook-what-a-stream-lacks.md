# The drain, the scan and the status overlooked what a stream lacked

**Found by** an independent test of the operator's tools.

## How it showed

`scree drain` said that all was saved beside messages that were set aside or given up. The site's status did not list what a further stream had given up. `scree scan` passed a group of which it had read one member, and read no parity and nothing that was set aside.

## Cause

The site's status had only some chosen fields of each further stream, and each command passed whatever raised no complaint.

## Fix

The site's status has each stream's whole `report`. The drain refuses before it closes the intake while a member has messages set aside, and names what was given up. The scan demands every member, checks the parity, and reads the `.aside` files.

## Test

`a_drain_closes_nothing_while...` and `the_sites_status_and_a_drain_name...` in `plain/several_streams/commands.rs`, and `a_scan_of_a_group_passes_only...` in `plain/verdicts.rs`.

## Cost

A false `set_aside` holds up a drain until the files are moved away. A scan of a group needs all addresses.
