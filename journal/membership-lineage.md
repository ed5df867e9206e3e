# A membership is known by its lineage

## The problem

Six finds brought a withdrawn key back, or had nodes confirm a change that they had not applied. In each, an offline CA
had come from a backup and gave out a serial again, and something compared serials alone.

## Options

| Option | Outcome |
|---|---|
| Compare content: a charter must say all that the log had said by its serial | It needs no new format, but misses a change that only the charter has, and any new volume. Kept for relays and for issues of earlier formats. |
| Put the log's digest in each charter | A new volume starts a new chain, and a merge has two parents. Not built. |
| Each node keeps a growing set of withdrawn keys | It does not cover removed relays and links, and an undo needs a signed exception. Not built. |
| Each issue names all issues that it builds on | Chosen. Succession is the inclusion of sets, and a merge is their union. It costs 17 bytes for each issue and 8 for each withdrawn key. |

Along one line, the offline CA revives a key only for `undo --restore-keys`, and `restate` keeps both sides' withdrawals. So
an endpoint that takes only what builds on its past never sees a withdrawn key again. The lineage also lists the withdrawn
keys, because a new volume hides those that came and went.

Relays are left out. Their charter files keep their format, so old relays go on working. A relay that refused forks could
be stuck on one that no endpoint has, and nothing rests on a relay's trust. `publish` does not count a relay whose charter
is later than the endpoint's.

Where both sides changed one thing, the offline CA's change holds. Refusing that would leave no way out once each end had
taken one fork.

## What no endpoint can know

A machine that is restored whole has exactly the bytes of one that was switched off at that time. If relays withhold the
newer log, all its inputs are the same too. The second must serve, or relays could veto every start, so the first does.
That excuses no start beside a neighbour that would have told, so it [asks them first](asking-at-each-start.md).

A single endpoint that is deployed afresh with the founding charter is recognised, since the first deployment brings data, and
does not start. With a later charter it has exactly the files of the machine that this charter first brought in, which has to
serve. Its overrule is held back, but only until it has started once. Demanding `scree install` of every new machine would
not help: a deployment would run that with the old charter too.

A member is [held back by its peers](bugs/redeployed-member-trusts-a-retired-key.md), unless a majority went back together.

## What went wrong on the way

- At first any start wrote the empty log, so the usual order of start, stop and overrule went round the new check.
- `syncfs` after `init` waits for every other program's writes. Only meshes of over 1,000 nodes use it.
- The random test at first blamed a replaced machine that had refused a fork for trusting its own key. `publish` does not
  wait for such a machine, and the other end had taken the withdrawal.

## The other stated limits of security

None of these was changed.

| Limit | Why it breaks no promise |
|---|---|
| No forward secrecy; an old receiver key signs receipts | The promises assume honest endpoints, and `verify --charter` refuses such receipts. |
| A thief gets a cleaned relay excluded again | The evidence is true of that key, and a new key ends the exclusion. |
| UDP floods, spoofed repair symbols, and copied handshakes | They take a link's capacity, and progress is promised over live links. |
| A tap shows addresses and public keys | Only the stream is promised to be secret. |
| Clients take room from each other | Nothing accepted is lost, and fair shares are not promised. |
| Neighbours use up a relay's shared budgets, or raise its load by gossip | The budgets are bounded, and safety is untouched. Whether they can push a path under its promised share was not tested. |
| An expired charter shuts nobody out; a member can spoil its group | The first is promised, and members are trusted. |
