# A client with an expired or revoked certificate waited for ever

**Found by** an independent test of the manual.

## How it showed

The manual said to renew a certificate and reload. A gateway kept its old one, and after the receiver's next restart it logged "broken pipe" for good.

## Cause

A refused certificate counted as an outage. A revoked one was not even told why, since the endpoint checked that after the handshake.

## Fix

The endpoint checks revocation within the handshake, and the client looks for TLS's alert. Its calls then fail with `UNAUTHENTICATED`. An expiry counts only if the client's own clock agrees, so an endpoint's wrong clock ends nobody.
The manual says to restart clients.

## Test

`test_a_client_ends_once_its_own_certificate_is_turned_away` in `tests/test_obstacles.py`.

## Cost

The endpoint's log no longer has the serial number of a revoked client that calls again. A revocation by mistake ends the client.
