# An endpoint claimed a next key that it had lost

**Found by** an independent test of membership and keys.

## How it showed

The waiting key's file was deleted, the retirement was published, and the stream stopped.

## Cause

Roll calls were answered from memory.

## Fix

During a rotation the key is read from the disk before anything is heard.

## Test

`a_rotation_is_finished_only_on_the_word_of_an_endpoint_that_has_the_key_on_its_disk` in
`crates/scree/tests/plain/withdrawals.rs`.

## Cost

A small read at each wake of that thread, during a rotation.
