# Votes without a sync

The groups' simulator demanded that every vote be synced. A member that [stands aside](../bugs/full-member-bars-every-election.md) now says in its vote that it is not, and counts towards
no majority. The demand holds for every other vote, and the checks on what is committed and on who leads are unchanged.
