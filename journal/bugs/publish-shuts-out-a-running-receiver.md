# `publish` took five seconds of silence for consent

**Found by** an independent test of membership and keys.

## How it showed

A relay was down for 3.5 s, and a retirement with a wrong key shut out the receiver.

## Cause

Calls are repeated after 1, 3 and 7 s, and the wait was 5 s.

## Fix

A rotation needs the endpoint's answer with its next key, or `--force`. `member replace` says that the machine is gone,
so silence still counts there, but only 8 s after all its neighbours have answered, or after 20 s.

## Test

`a_rotation_is_finished_only_on_the_word_of_an_endpoint_that_has_the_key_on_its_disk` in
`crates/scree/tests/plain/withdrawals.rs`.

## Cost

Replacing a stopped machine without `--force` takes 8 to 20 s in place of 5. A mistaken `replace` still passes if the
endpoint is out of reach for that long.
