# A daemon could not make a client, or lost bytes of its own socket

**Found by** an independent test of the clients.

## How it showed

A forked child closed its descriptors. Its new client then failed, or drained one of the child's own sockets. It took the library of a checkout, which the tests used and pip does not build.

## Cause

Two other crates turned on Tokio's `signal` for the whole workspace. Each runtime then duplicates one global socket by its number.

## Fix

No crate uses `signal` or `process` any more. `tests/run` also has pip build the package, and tests that.

## Test

`test_a_daemon_that_has_closed_its_descriptors...` in `tests/test_forks.py`. It failed without the fix. It plays both builds.

## Cost

`tests/run` compiles that library before the tests, where one of them did.
