# Attacking groups and the membership log

Somebody who had written neither tried to make them lose a message or give a wrong answer. Each play had real processes, two relays,
a network namespace of its own, and data folders in memory with segments of 2 MiB.

## What was recorded

- The Python producer and reader, and `scree send` and `scree read`, each with all members' addresses. The reader had a name, and confirmed 1.5 s late.
- Two plain producers, which called members at random and numbered *new* content from whatever count they got. One sent requests of 1.2 to 3.6 MB.
  Faults at a leader came within 40 ms after one of those where they could.
- At every member, also a paused or isolated one, a client that kept asking for counts or for the stream's end.

No count or end might be below one that anybody had been given before the question. No count might lie inside a request, and each request had to be output whole.
Each position had to have one message for all readers, and no unconfirmed one might be missing. What was accepted had to be output, unless the sender later lost
most of its disks or went on without a member after a cold start. Half the plays pruned to 12 MiB.

## What broke

**A replaced majority made its successors give a wrong answer.** Two or three of a sender's three members were cut off and replaced, and ran on. A plain client
got the count 1 from them, and they accepted its message 2. The new leader then said that 2 was saved, but that was another message. A lone successor demands bookmarks for
just this case. A group did not, on the ground that a site which has lost its disks has lost its leader too.

| how the successor might know | result |
|---|---|
| it has forgotten its sessions, and its roster is not the first | A serial also rises with a change of addresses. Sites that had only lost their disks turned plain clients away, in four tests. |
| the receiver last served other keys | Replacing members in turn tripped it, when the receiver's group had a cold election meanwhile. |
| the receiver last served other keys *and* another incarnation | Chosen. It fits the ten bytes that name the partner in an anchor, so no stored format changes. |

The rule is not exact. One replacement that coincides with a cold election demands bookmarks too. And a loss of disks could end the demand, until [W17](bugs/w17-forgotten-demand.md) was mended.

**A restated office took a roster back.** A member was replaced, that was undone, and the office came back from a backup from before both. It found the same members as it had on file,
and signed roster 1 again, after roster 3. Nothing showed until that site lost its disks, and then the far end refused it for good. `restate` now gives each group a roster of the new serial.

**A machine from before the growth drew the clients away.** Restored whole, it started as a lone end, which always said that it led. Clients follow the newest such claim, so they
waited there for as long as it ran, beside a healthy group. A lone end that has heard of its group now claims the lead only once it has caught up.

## What held

Drawn plays of about a minute, for groups of three and five, in four kinds. About fifty of them gave no loss and no wrong answer.

| kind | faults |
|---|---|
| leaders | killed, stopped, paused, cut off from their peers (both ways or one) or from all but clients; handovers, full disks, all relays down |
| a minority's disks | empty, old, a peer's backup, a backup or half its files copied over the folder; also with all members killed at once |
| a site | all disks or all but one, in the same ways, with further faults during the refill |
| operators | `excuse`; `replace` through `publish`, also of a running member or to end a wait; all disks full behind a reader; a blackout |

And these by script:

- Growth of both ends from one to three, also straight from a folder of 5d7c667, with 3 to 12 kills within 0.6 s of a start. Then the first member on its lone folder, with and without its anchor.
- Growth from three to five, and then the first three put back whole. A site put back with a retired key.
- Two offices that published one serial at the two ends, which `publish` reported and `restate` ended.
- `publish` over TLS: without the right, of a cut file and of an old one. A relay that went back to its retired key carried nothing.

## Left as it is

- `publish --force` with a list of addresses can pick the very leader that the file replaces. That one hears no confirmations, so the command reported 0 of 8 nodes and failed, although the change had got out.
- A far end that refuses an earlier roster says that the key "has served with another anchor", which misleads.
- **On crowded cores the mesh falls to a trickle,** with no attacker and at about 2 MB/s. With up to fourteen plays on five shared cores, seven did not recover within a minute. That was before the code across paths.
  With that code, and four to six plays at once, 2 of 26 failed since messages waited over 40 s, and twelve recoveries took 9 to 39 s. One had a trickle of 22 s with the same leaders throughout. Both caught up in the end.
  Three more plays on quieter cores had none of it. The cause is not known.

## A wrong guess

Growth from three to five once ended in `not_understood` for good. The program had been swapped for one with other packets in the midst of that play.

## Not tried

Lost power and slow disks, since folders were in memory. Hostile relays, and the full rate. A refused reader across a failover, and confirmations at a deposed leader.
