# A stray file hid that an endpoint had been deployed again

**Found by** a reading of the code.

## How it showed

With a `.keep` in its empty data folder, a single endpoint with the founding charter and no record of the membership started, and
trusted the founding keys.

## Cause

`check_not_redeployed` took any file in the data folder or the anchor for the endpoint's own.

## Fix

Only the checkpoint's and the anchor's records count.

## Test

`stray_files_do_not_hide_that_an_endpoint_has_been_deployed_again` in `crates/scree/tests/plain/withdrawals.rs`.

## Cost

None.
