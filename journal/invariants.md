# Invariants that the simulators check after every step

## The problem

The simulators judged only what clients saw. A broken rule showed thousands of steps later, or never, and the code did not say what it relies on.

## The design

`Endpoint::check_invariants` panics with the rule as a sentence. Both simulators call it after each step of each process, and the daemon never does.
But every build checks the few that guard a receipt before each of the receiver's statuses, and those that guard a removal before each tending (`check_receipt`, `check_leave_to_prune`).

| of | where |
|---|---|
| the sender, its session, backlog and producers | `crates/stream/src/sender/invariants.rs`, which calls those of the parts |
| the backfiller, at either end and at followers | `crates/stream/src/backfill/invariants.rs` |
| a member of a group | `crates/stream/src/seated/replica.rs` |

A check looks at 16 batches and 16 producers at most, since a window may have thousands. Thirty seeds took 3.8 s with the checks and 4.2 s without, and for groups 18 and 21 s,
so their cost is below the noise of a busy machine.

"No low watermark passes the checkpoint" was left out, since a restored folder breaks it by design.

## What they catch

Each fault was planted by itself, and `scree-trial` played the same seeds with and without the checks.

| planted fault | seeds | failed without | failed with | by the rule |
|---|---|---|---|---|
| A batch is sent before it is synced | 40 | 26 | 40 | a batch is synced before it is sent |
| A message is accepted when it is taken | 40 | 40 | 40 | what is accepted is synced |
| Pruning does not wait for the checkpoint | 40 | 0 | 22 | a start needs all after the checkpoint |
| What the log has got back stays lost | 40 | 1 | 5 | what the log holds is not called lost |
| A read error counts as a loss | 40 | 1 | 7 | a read error is no loss |
| A leader takes an append for done when it is proposed | 10 | 2 | 9 | the machine takes only committed batches for synced |

The first and third are new in `testing/trial/planted`. The checks also found [a real fault](bugs/forked-receiver-may-prune.md) in their first run.

## A session's stage

`is_anchored`, `is_confirmed` and `is_far_whole` had eight combinations, of which four meant anything. They are now one ordered `Stage`, which never goes back. The old code
computed the first two anew at each commit, so invariants assert that the anchor still bears the stage out. Thirty seeds of single ends and thirty of groups gave the same tally of all events before and after.

`is_far_anchored` and `is_hiding` stay flags. The receiver's statuses move them, independently of the stage.

## A good status lets either disk go

Each time that both statuses of two single ends turn good in a storm, `Nemesis::check_removals` opens a copy of each log. Its batches must lead from what that end has pruned to the last receipt.
Rot that no process has come upon is exempt. It starts no endpoint on the copy, and groups have no such check yet.
