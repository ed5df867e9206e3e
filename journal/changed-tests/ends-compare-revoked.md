# The ends compare `revoked`

`members_that_admit_other_clients_are_reported_until_they_agree` revoked two numbers at the receivers alone, and then demanded a status of 0. That is now [a warning](../bugs/end-without-the-list-admits-revoked-clients.md).

At that point the test now demands that the members' warning has gone and the ends' is there. It then gives the senders the same list, and demands the status of 0. All other steps are the same.

The ends' own test first demanded that one end refuse whom the other lists. It now demands the opposite, since that fix was undone as a hole. The expected failure still demands the refusal.
