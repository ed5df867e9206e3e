# Checking the new recovery

**Summary.** Somebody who wrote none of it found eleven faults on real processes, and all are mended. Nobody else has attacked the last of those mends beyond replaying their cases.

## What the attack found

| | fault |
|---|---|
| 1 | A rollback's report left out changed positions, and misled a plain reader if the fork was older than the upgrade |
| 2 | An overrule beside another stream's folder dropped accepted messages without naming them |
| 3, 8 | `allow_behind` served another stream's messages, and an abandoned history |
| 4 | Refusals from before an upgrade never reached the anchor |
| 5 | After a quick kill, positions that were given up were named nowhere |
| 6 | A half-removed anchor let accepted messages go silently |
| 7, 9, 10 | The advice of three stops deleted an intact ring, gave up what the ring had, or could not end the stop |
| 11 | Overruling damaged files of the anchor let plain readers resume at reused positions |

Storms passed 91 of 91, with 4,468 faults and 1.35 million messages. About 30 earlier ones had mostly failed, on the harness or on a slow catch-up; the harness was then
corrected, its load lightened, and its time limit made to follow progress. Rollbacks passed 26 of 59 before the mends and 129 of 131 after. The other two stopped clearly, as damaged.

## What is left

- Beside a running clone with the *current* anchor, a program without bookmarks can still be told that a skipped message is saved. The clone passes for a restart. The README has that under its limits.
- Python can take a false end if a proxy twice cuts a reply and makes up status OK without the trailer. Only a mock has done that, and it has no test.
- [The review of changed tests](changed-tests/review.md) made ten of them strict again, and names two that stay weaker.
- Seeds 31013569 and 60001010 of the trial failed, and the rig was changed, not the product. Those changes, and that of the drill `shown-not-saved`, had a second reader but no independent run.
- The decoder of the anchor's note has no fuzz target.
