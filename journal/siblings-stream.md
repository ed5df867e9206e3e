# Single ends and storage: what was tried, and held

What broke has its own file in [bugs](bugs/README.md). "Read" means that no new test was run.

| Suspicion | What was done | Result |
|---|---|---|
| An unreadable mark passes for the same history | Read `compare` and `hand_over` | Writer epochs judge it, as if it were pruned. Without them the ends stop |
| `find_fork` skips unreadable neighbours | Read | The histories have agreed before any backfill |
| A passing loss gives final answers, or is stored | Read `find_holes`; played the script of passing read errors | What is unreadable is never in `lost` |
| A resend skips what a read error hides | Read `Resend::look_up` | It waits there |
| A wholly rotted open file passes for a spare | Read `recover` | It has no intact record, and the anchor shows the log to be short |
| A start judges branches without their unreadable parts | Read `extents.rs` and `Log::origin`; a story | They are only hidden, but the stop [named a false cause](bugs/read-errors-at-a-start-are-called-a-loss.md) |
| Any overrule discards the anchor's read errors | Read | Only one that found the note lost. What the ring then lacks stops the stream |
| A register that fails to read counts as not overtaken | Read | It only withholds a warning about a copy over a running end, and deletes no segment |
| A file's name tells its origin for only 65,536 files | Read | Its content tells then, or else readers wait for the sender |
| The ring's word cuts the log | Read `restore_log` | The cut sets aside |
| The low watermarks are written outside the reserve | Read; played the scripts of full disks, with btrfs | They are inside it, and the scripts pass |
| An emptied `reach` needs an overrule | Read | It must, or a backup would pass for current |
| An old backup loses its last commit | Played its script | It is kept |
| Restoring only the groups' folders gives positions away | Played its script | They stop |
| Four million names exceed the sizing's memory | 4,188,800 names on real processes, once before and once after a register's read lost one copy | The sender peaked at 1,792 and then 1,710 MiB, and a start at 1,125. That leaves little for a full window, which was not tried beside it. No test guards this |
| A crash accepts the front of a request | `recovery/requests.rs` | It does not |

## Not mended

- **One bad sector loses what the sender has pruned.** That is the only copy, and rot can come right after any scan. Equal limits at both ends keep two.
- **Both ends stop if one restarts while the other is replaced.** A machine that is restored whole has the same bytes as one that has restarted, so going on could give saved
  positions away. The order for that stop [now gives up nothing that is known](bugs/order-for-a-restart-drops-messages.md).
- **Unsaved messages go with the sender's machine.** No other copy exists.
- **Snapshots of memory** stay excluded by the promises' assumptions. Each question would need fresh randomness, for which the receiver's status has no room, and the mesh's serial numbers
  would still repeat. No fix was tried.
- **A reader's lag in seconds is too low** while the message that it waits for is unreadable and older than this start. Its lag in messages is right, and the status names the read errors.
