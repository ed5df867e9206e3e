# A revoked intermediate authority still admitted clients

**Found by** an independent test of the clients.

## How it showed

With the intermediate's serial in `revoked`, its client sent a message.

## Cause

Only the client's own certificate was looked up.

## Fix

Each presented certificate and each authority in `client_ca` is looked up, by serial number and by SHA-256 fingerprint.
An authority in `client_ca` also falls with its issuer there.

## Test

`a_client_is_refused_once_any_certificate_of_its_chain_is_revoked` in `crates/endpoint/src/access/tests.rs`.

## Cost

A listed number that an authority shares with a client now revokes both. List the fingerprint then.
