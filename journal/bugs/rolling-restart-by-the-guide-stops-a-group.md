# The guide's rolling restart stopped a group

**Found by** an independent test of the known limits.

## How it showed

`scree status` exited with 0 while a restarted member was still down, so the next was stopped too. That happened in the first round, 4 times of 4.

## Cause

The leader counted a member until it had missed its heartbeats, and the command ignored addresses that did not answer.

## Fix

The leader calls the roll for each question ([fresh status](../fresh-status.md)), and a listed address that does not answer is a warning.

A restarted member that had yet to be dialled also advised replacing the healthy ones. One that hears no majority now says to ask the others first.

The upgrade playbook asked for the stale status, and for none between the relays. It now waits for the fresh one before and after each step. Two more faults in the playbooks were found by reading: a wildcard admin address could not be asked, and the stream's beginning was not put in a chosen data folder.

## Test

`nor_are_those_of_any_member_at_any_address` and `a_listed_address_that_does_not_answer_is_a_warning` in `crates/scree/tests/plain/verdicts.rs`, `maintenance` among the procedures, and `test_the_playbooks_wait_for_the_same_verdict` in `tests/test_verdicts.py`.
