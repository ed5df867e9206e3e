# A revoked root's clients stayed in beside a new root of the same name

**Found by** an independent test of the operator's tools.

**How it showed.** `client_ca` listed a new root, the old one of the same subject, and the old intermediate. With the old root revoked, a client under that intermediate still submitted.

**Cause.** An authority's issuer was taken to be the first certificate with the issuer's name. Expiry took the latest of that name.

**Fix.** One function finds the issuers for both. Signatures choose among namesakes, and all of those count if no signature holds.

**Attacked.** The first form dropped an issuer whose signature did not verify, and so let in the clients under an RSA-PSS signature with OpenSSL's salt. It also took an RSA root for the issuer of its ECDSA successor's branch. Both are mended, and in the tests. A second such test found that a listed link certificate, which the old root has signed for the new key, shut out the new root's clients. So a key counts while any of its certificates does.

**Test.** `a_root_that_is_revoked_or_has_expired_takes_its_own_branch_along_and_not_its_namesakes` in `crates/endpoint/src/access/tests.rs`.

**Cost.** A few signature checks at each reload. To revoke a root that `client_ca` lists twice, revoke both certificates.
