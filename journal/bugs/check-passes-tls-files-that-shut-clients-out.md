# `scree check` passed TLS files that shut clients out

**Found by** an independent test of the clients, and one of the upgrade.

## How it showed

No client of an authority on P-521, or of one that signs with ECDSA and SHA-512, was admitted. And a client's number in
`revoked` shut out everybody once [authorities could be revoked](revoked-intermediate-still-admits.md), since their
authority had that number too.

## Cause

The library of ciphers lacks those algorithms. A serial number does not name its issuer.

## Fix

`scree check` refuses such an authority, and a listed number that an issuer of the endpoint's own certificate has. A
start goes on, since other clients may work. An intermediate that only clients show cannot be known beforehand, and a
doubtful number has to shut it out.

## Test

`a_review_finds_an_unusable_authority_and_a_revoked_number_that_is_the_endpoints_issuers` in
`crates/endpoint/src/access/tests.rs`.

## Cost

Those algorithms still do not work. They would need a second library of ciphers.
