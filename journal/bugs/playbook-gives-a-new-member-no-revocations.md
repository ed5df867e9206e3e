# A replaced member admitted a revoked certificate

**Found** by an independent test of the keys and the deployment: a certificate was revoked at all six machines, and a member that `deploy.yml` set up later took its commands, with a status of 0.

**Cause.** The playbook wrote `[endpoint.tls]` without `revoked`, and the members did not compare it.

**Fix.** The playbook asks the other machines, since that is where the manual has always had people revoke. A list in `pki` would be empty in every existing
installation. It takes `client_ca` from the members too, and fails if nobody who could know answers. Members gossip a digest of both settings, and report `revoked_differs`,
which also makes the other end's status bad. The digest is a message of its own, since a longer profile would be dropped by members of 0.6.0 during an upgrade.

**Cost.** The two ends [came to be compared later](end-without-the-list-admits-revoked-clients.md). A member that differs goes on serving.

**Tests.** `test_a_member_that_replaces_another_refuses_whom_the_others_do`, `members_that_admit_other_clients_are_reported_until_they_agree`.
