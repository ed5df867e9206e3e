# An end without the `revoked` list admitted revoked clients

**Found** by an independent test of the keys and the deployment, as the rest of [an earlier bug](playbook-gives-a-new-member-no-revocations.md).

**How it showed.** A single endpoint, or a whole group, that was restored or set up by hand without `revoked` served those clients for good, with a status of 0.

**Cause.** Only the members of one group compared their lists.

**Fix.** In each session, the ends' leaders tell each other their own lists, in the notes that also carry evidence. If their `client_ca` is the same, each refuses whom either lists, and both warn
`revoked_differs` until the lists agree. Neither passes on the other's entries, so an entry can still be taken back. An end of 0.6.0 drops the note.

**What is left.** The other end's list is only in memory, so a revoked client can get in between a start or a failover and that note. Holding all clients until the note has come would shut the operator out
whenever the mesh is down, and for good beside an end of 0.6.0. Storing the list would not help the restored end that this is about. Ends with different authorities are not compared, since one number can mean two certificates there.

**Cost.** Whoever has revoked a client at one end alone now gets a warning. Each end with TLS sends a small note a minute. Beyond 1,000 entries a list is only compared.

**Tests.** `an_end_without_the_list_refuses_whom_the_other_has_revoked_and_both_say_so`, and the expected failure `nor_should_it_admit_them_before_it_has_heard_the_other`.
