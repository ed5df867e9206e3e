# A fork that 0.4.0 had signed brought a withdrawn key back

**Found by** a reading of the code.

## How it showed

The program of 0.4.0 signed a new sender. Its offline CA was restored, signed two changes, and was restated by either version
without `--published`. An upgraded receiver took that log, with the old sender's key.

## Cause

Issues of format 4 have no digest, and `Lineage::has` takes them to lie in one line.

## Fix

Where an endpoint's last issue has no digest, and the next log's chain does not lead back to it, `KeyRecord` compares the keys. No key
may return that the charter or log had dropped. An issue that lists withdrawals must also list each present key that it displaces.
One that does so has known of that key, and is believed. So `restate --published` always leads out of a refusal.

## Test

`a_fork_of_issues_without_digests_brings_no_key_back` in `crates/node/tests/offline_ca.rs`.

## Cost

While an endpoint's charter or log ends with an issue of 0.4.0, a key that was restored on purpose or edited into the roster must be
published in the same volume, or follow a `restate --published`. An endpoint that has had such a charter by hand, beside an older
log, does not start until it is given the offline CA's log or a restated charter.

## What stays open

Such a fork can still bring back a link or a removed relay. If 0.4.0 signs all of it, it can also bring back a key that the endpoint's
charter and log never had. A sound offline CA could have signed the same bytes, so no endpoint can tell. Nor is there anything to
compare once a stopped endpoint's charter has been overwritten, if its log lacks the key.
`a_fork_of_issues_without_digests_brings_no_relay_back` is expected to fail.
