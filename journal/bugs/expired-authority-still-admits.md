# An expired authority still admitted its clients

**Found by** an independent test of access and keys.

**How it showed.** `client_ca` listed a root and its expired intermediate. The intermediate's clients were admitted, and were refused with the root alone.

**Cause.** Each listed certificate became a trust anchor, and the verifier heeds no anchor's dates.

**Fix.** An authority is an anchor only until it expires, or the last of its listed issuers does. That holds for a root too. A renewed certificate may be listed beside the old one. As before, a connection is judged by the time at which it was made.

**Test.** `an_authority_that_has_expired_admits_nobody_new_whatever_client_ca_lists` in `crates/endpoint/src/access/tests.rs`.

**Cost.** The list of anchors is built for each new connection. A site whose authority has expired, despite 90 days of warnings, must renew it before it upgrades.
