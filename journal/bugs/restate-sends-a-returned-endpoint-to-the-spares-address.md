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
The roster now lists the keys that were changed in place, by `rekey` or by a member's `replace` without an address. Those yield to the other side's move.
A first version listed the others, and an independent test showed that it broke every way back that 0.4.0 had signed.
The test is `a_new_key_without_an_address_takes_back_no_move_that_the_offline_ca_has_missed`.

## Cost

A member's way back must be signed with `--address`, as the guide says. After a rotation that 0.4.0 has signed, a missed move has to be signed again.
