# Votes without a sync

The groups' simulator demanded that every vote be synced. A member that [stands aside](../bugs/full-member-bars-every-election.md) now says in its vote that it is not, and counts towards
no majority. The demand holds for every other vote, and the checks on what is committed and on who leads are unchanged.

## Second reader

**Accepted, with a gap in what is tested.** This is from reading the code; no planted bug was run.

- The old demand contradicts the new design, and the exemption is exactly the product's: a vote with the voter's own bit. Acknowledgements are checked as before.
- `tally` leaves such a vote out of the warm majority, the cold one and the voters that Raft sees. So a majority still has each won term on its disks.
- The exemption takes the member's word. Nothing checks that its disk had stalled, or that the vote went uncounted, except through two leaders or a replaced entry.
- A random fault hangs a disk for at most 1.2 s, and standing aside takes 3 s. So random runs lose next to nothing by the change, but hardly reach the new rule either.
  It rests on the two stories in `upkeep.rs`. Longer hangs, and a planted bug that counts such a vote, are still needed.
