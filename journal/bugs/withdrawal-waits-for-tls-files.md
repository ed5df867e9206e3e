# A bad TLS file held up a withdrawal

**Found by** an independent test of the operator's tools, and by reading.

## How it showed

With a certificate half renewed, the receiver stored a withdrawal and went on outputting the withdrawn sender.
Conversely, a bad charter held up a revocation.

## Cause

A reload took all files or none.

## Fix

The config, the charter, the key, the TLS files and the list `revoked` are each taken by themselves.

## Test

`a_bad_file_delays_no_withdrawal_and_no_revocation` in `crates/scree/tests/plain/withdrawals.rs`.

## Cost

A failed reload may have taken a part, and logs `the reload has failed in part`.
