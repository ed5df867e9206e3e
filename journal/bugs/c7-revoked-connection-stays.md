# C7: a revoked client keeps its connection

**Found by** the review of 96a3072.

## How it showed

A quiet client whose certificate was revoked kept its calls for up to a minute, and kept a lawful reader out.

## Cause

The reload set a flag, and woke nobody.

## Fix

It also wakes the connection's task, which then ends.

## Test

`greed::a_revoked_client_that_keeps_quiet_loses_its_connection` in `crates/scree/tests/plain`.

## Cost

None.

**Attacked.** The script passes, and reading the code found nothing.
