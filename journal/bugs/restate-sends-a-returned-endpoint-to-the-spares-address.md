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

## Cost

If both copies rotated an endpoint's key and only the other one moved it, the move has to be signed again.
