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

## The checks

| check | commit | result |
|---|---|---|
| before any change, on crowded cores but for the first | 5d7c667 with its files moved | full size 4 of 4, storms 30 of 30, scripts 44 of 44, promise 4 28 of 28. Drills 34 of 36: two with twins ran out of time |
| at a load average of 110 to 320 | 75c10be | scripts of the open bugs 16 of 17, earlier scripts 38 of 44, promise 4 28 of 28, drills 27 of 36 |
| as that load fell | 0b40885 | the nine failed drills pass. Storms 60 of 60, of which four were void at first. The trial 20,000 of 20,000. Planted bugs 14 of 14 |
| by an author, on the last code, beside the tests | 93d6ace | full size 4 of 4, storms 24 of 24, drills 36 of 36, promise 4 28 of 28 |

- Eight of the nine drills had run out of time in a refill, and one had a race of its own. Five reported lost messages, which their folders all held. One more such report, from a further play of `rotation`, was not examined.
  Somewhat less headroom on starved cores than at 5d7c667 is not excluded.
- Five failed scripts need a standby or a rollback without an overrule, and have successors in `crates/scree/tests/plain`. `go-back-after-move` found a missing step in the guide, and now fails only for
  using `reinstate` without an option. `healed-path.sh` ran out of time once, and then passed.
- `unread-anchor-passes-a-backup` and `unsaved-loss-goes-unreported` pass without reaching their cause. Stricter copies pass too.
- `long-log-slows-stream` gave 4.3 ms against a control of 4.4.
- In the last check at full size, the pause among scapegoats left a gap of 16 s. It was under 4 s in the first, on quiet cores.
- The models ran on earlier commits, and the handshake's third long story was not searched to its end.

## What is left

- Beside a running clone with the *current* anchor, a program without bookmarks can still be told that a skipped message is saved. The clone passes for a restart. The README has that under its limits.
- Python can take a false end if a proxy twice cuts a reply and makes up status OK without the trailer. That has [since been mended](clients-and-proxies.md#a-false-end).
- [The review of changed tests](changed-tests/review.md) made ten of them strict again, and names two that stay weaker.
- Seeds 31013569 and 60001010 of the trial failed, and the rig was changed, not the product. Those changes, and that of the drill `shown-not-saved`, had a second reader but no independent run.
- The decoder of the anchor's note has no fuzz target.
