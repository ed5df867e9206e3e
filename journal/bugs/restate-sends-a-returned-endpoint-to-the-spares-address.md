# `restate` sent a returned endpoint to the spare's address

**Found by** an independent test of the operator's tools.

## How it showed

One copy of the offline CA signed the move to a spare, and the other the way back. After `restate` the returned sender's key had the
spare's address, and the stream stopped.

## Cause

`Member::merge` chose the addresses apart from the key.

## Fix

Where the losing side has given an endpoint another key, its addresses are dropped with that key. Where both sides have changed an
address, the side whose key holds decides. A relay's new key is made wherever it runs, so it still takes the other side's move.

## Test

`restate_leaves_an_endpoints_key_at_the_address_of_its_machine` in `crates/node/tests/offline_ca.rs`.

## A regression of that fix

**Found by** an independent test of the operator's tools. An offline CA that had missed a move changed that endpoint's key in place, and `restate` signed the old site's address.
The roster now lists the keys that were enrolled with `--address`, and only those hold an unchanged address against the other side's move.
The test is `a_new_key_without_an_address_takes_back_no_move_that_the_offline_ca_has_missed`.

## Cost

The way back must be signed with `--address`, as the guide says, even where that offline CA still has the same.
