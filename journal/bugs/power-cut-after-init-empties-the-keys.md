# A power cut after `init` emptied the keys

**Found by** an independent test that followed other projects' bug reports.

## How it showed

Keys, charters and configs were empty after the cut, though messages had been saved.

## Cause

They were never synced.

## Fix

`init`, `member`, `access`, `plan` and `send --receipt` sync their files and folders.

## Test

`tests/test_syncs.py`, for the first three.

## Cost

About ten syncs for each node, or one of the whole disk beyond 1,000 nodes.
