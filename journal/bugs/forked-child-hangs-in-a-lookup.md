# A forked child hung in its name lookup

**Found by** an independent test of the clients.

## How it showed

A program made a producer for a group with host names, and forked. In 13 of 35 runs a child's `Producer()` never returned.

## Cause

The parent's client went on looking names up in the background, and the child inherited a lock of glibc's as held. Its own lookup had no time limit.

## Fix

The Python package has each fork wait for the lookups under way, and holds back new ones. It waits only for those under a second old, so that a dead name server does not hold up every fork.
Any lookup fails after 30 s.

## Test

`test_a_child_never_waits_for_good_for_its_parents_lookup` in `tests/test_forks.py`. It failed without the fix.

## Cost

A fork can wait for up to a second while a name server is slow.
