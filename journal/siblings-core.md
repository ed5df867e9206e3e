# Storage and groups: what was tried later

What broke has its own file in [bugs](bugs/README.md). "Read" means that no new test was run.

| Suspicion | What was done | Result |
|---|---|---|
| Votes without a sync are unsafe | [A model, an invariant and a planted bug](bugs/full-member-bars-every-election.md) | Held |
| The lead goes round for ever on a slow stream under attack | A story in which every leader of three crawls, and every other member looks better | The patience doubles, so one has stayed for 150 s after 627 s. It was not played in a mesh |
| A leader without a path stays, or a member grows beside a lasting fault | Each seed of the group simulator now ends with both (`testing/group-sim/src/lasting.rs`) | Held. The leader is told who has a path, which in the product the endpoint finds out. No seed fills a stalled disk's queue of 64 MiB, so a story checks that |
| A group on starved cores never serves | Two groups and 58 relays on one core, beside 2, 4, 8 and 16 spinning processes, once each | The first message was saved after 2 to 8 s, with no extra election. Each path had one relay. The earlier stall stays unexplained |
| Other notes of a group go back with its folders | Read `AnchorState` | The labels now have all but the far group's roster and recovery epoch, which that group states again |
| Labels that lag could be forgiven | Read | No: [that stop](bugs/labels-that-lag-pass-for-old-anchors.md) is the only sign of two sites that were restored moments apart |
| A member refuses a backup over more than 2.8 GB of log | Read | It must, or it would hold all that in memory. The refusal says to restore into an empty folder |

## Seen, and not mended

- **Seed 920257 of the groups' mishaps stops as `Unvouched`** with each true folder back. The receiver's anchor failed through three sessions, while the sender group ran on older folders. The two anchors then
  have one generation and different ends. Nothing is lost, and an overrule ends it.
- **Seed 910002 demands bookmarks needlessly.** By its report, a single sender's first session met a receiver group whose log was already older than its labels.
- **Not tried:** an election that decoding millions of names may cost.
