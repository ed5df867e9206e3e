# `scree status` took an older endpoint for no answer

**Found by** an independent test of the operator's tools.

## How it showed

During an upgrade it exited with 3 for a healthy stream.

## Cause

It needed every field of its own version.

## Fix

It falls back on the fields that all versions have, shows the findings, and adds the warning `other_version`. It does not exit with 0, since such an endpoint cannot confirm the copies.

## Test

`an_endpoint_of_another_version_is_named_as_that` in `crates/scree/tests/plain/verdicts.rs`.
