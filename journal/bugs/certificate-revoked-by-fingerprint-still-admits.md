# A certificate that was revoked by its fingerprint still admitted its client

**Found by** an independent test of the operator's tools.

## How it showed

The client rewrote the certificate's ECDSA signature (r, s) as (r, n - s), and sent a message.

## Cause

A fingerprint covers the signature, and that second form is valid and takes no key to write.

## Fix

Each certificate of the chain, and each authority, is looked up in both forms. The verifier takes only strict DER, and one form of an
RSA or Ed25519 signature. A hash of the public key was not chosen: it looks just like the fingerprint that tools print, so a wrong
entry would silently revoke nothing.

## Test

`a_fingerprint_revokes_a_certificate_in_both_forms_of_its_signature` in `crates/endpoint/src/access/tests.rs`.

## Cost

Two more hashes for each certificate of a handshake.
