# An end without the `revoked` list admitted revoked clients

**Found** by an independent test of the keys and the deployment, as the rest of [an earlier bug](playbook-gives-a-new-member-no-revocations.md).

**How it showed.** A single endpoint, or a whole group, that was restored or set up by hand without `revoked` served those clients for good, with a status of 0.

**Cause.** Only the members of one group compared their lists.

**Still open, but no longer silent.** In each session, the ends' leaders tell each other a digest of their lists, in the notes that also carry evidence. If their `client_ca` is the same, both warn
`revoked_differs` until the lists agree. An end of 0.6.0 drops the note. Ends with different authorities are not compared, since one number can mean two certificates there.

**A fix that was undone.** Each end also refused whom the other listed. An independent test showed that the holder of one end's key could then shut the operator out of the other, and so block that key's withdrawal.
Followers never heard the list, and a former leader kept an entry that had been taken back. A list that the offline CA has signed would have none of those faults, and has not been tried.

**Cost.** Whoever has revoked a client at one end alone now gets a warning. Each end with TLS sends a small note a minute.

**Tests.** `ends_whose_lists_differ_both_say_so...`, and the expected failure `an_end_without_the_list_should_refuse_whom_the_other_has_revoked`.
