# The planted bugs

**Summary.** All 75 patches were played: **75 caught, none missed, none left out.** Three are played in two rigs, which makes 78 plays. Random seeds catch 52 of those,
and only a written story catches the other 26. Each rig passes without a bug. All patches applied as they were, and `upgrade-hides-old-files` is new.

| rig, at a45c3773 | seeds | plays | caught by a seed | only by a story | missed |
|---|---|---|---|---|---|
| the trial, single ends | 200 | 22 | 19 | 3 | 0 |
| the trial, groups | 200 | 25 | 12 | 13 | 0 |
| a group alone | 1,000 | 31 | 21 | 10 | 0 |

**How.** The `check.sh` scripts build once for each bug and play every seed, which was too slow for the four cores at hand. So all patches went into one scratch build, each behind a switch
that chooses between a function's own body and its patched one. A play had the scripts' seeds, and ended at the first that failed. Stories ran only if none did. So this does not tell how many seeds catch each bug.

All 78 were played again at 7a132808, and caught again. For the 26, only their stories ran. The script for single ends also ran there, with its own builds and 40 seeds, and caught all 22.
The other two scripts were not run themselves. The patches still apply at d08d9b82, whose last fixes came after these plays.

An expected failure that passed was not counted as a catch. The scripts did count those, and no longer do.

## The six rules against loss

| rule | caught by a seed | only by a story |
|---|---|---|
| No cut destroys an accepted batch, and the right log wins | `cuts-delete`, `cold-terms-count`, `foreign-folder-votes`, `growth-has-no-rank` | `offcuts-are-dropped`, `gap-is-not-filled` |
| Only proven absence counts | `unreadable-is-absent`, `owed-is-pruned` | |
| An overrule covers the loss that it was shown | `early-order-counts`, `order-needs-no-id` | `order-covers-all` |
| A group is as safe as a single end | `anchors-are-ignored`, `cold-group-vouches` | `loss-is-not-noted`, `growth-forgets-the-drain` |
| An upgrade hides nothing | **none:** no seed has a folder of an earlier version | `upgrade-hides-old-files` |
| "Saved" is never false | `names-count-for-the-call`, `skipped-comparison`, `no-read-index-for-calls` | `any-farewell-will-do` |

## Where the seeds are blind

Only stories catch these, so many clean seeds say little about their rules.

- **Single ends:** `credit-is-forgotten`, `order-covers-all`, `upgrade-hides-old-files`. The seeds' operator gives up no saved message, so no order has a loss to exceed.
- **Groups:** `any-farewell-will-do`, `any-roster-is-welcome`, `deposed-leader-stops`, `gap-is-not-filled`, `growth-forgets-the-drain`, `incarnation-is-forgotten`, `leg-is-not-committed`, `loss-is-not-noted`,
  `offcuts-are-dropped`, `receipt-before-voucher`, `torn-request-stays`. Also `ack-before-sync` and `cold-majority`, which the seeds of a group alone do catch.
- **A group alone:** `any-life-will-do`, `counts-stale-acks`, `counts-unsynced-votes`, `far-end-forgets-rosters`, `keeps-dead-copies`, `needs-no-config`, `read-shares-an-earlier-round`, `repeats-votes`,
  `reset-keeps-its-life`, `stays-current-across-rosters`.

`unanchored-receipt` is caught mostly by accident. Of 60 seeds, 21 trip an overflow check in the ring and one raises a false alarm.
