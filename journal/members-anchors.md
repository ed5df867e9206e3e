# An anchor for each member

**Summary.** Each member writes a *label* of the last commit marker outside its data folder. A cold leader compares its log with
those.

## The problem

A group kept everything in its members' data folders, which are what operators back up.
[Restoring all of them](bugs/restored-groups-give-saved-positions-away.md) looked like a power cut.

| option | verdict |
|---|---|
| Stop after every cold election at both ends | A power cut of both sites would need an operator |
| Recognise a restored folder by its inodes or times | Snapshots of a volume keep both, and a move to a new disk changes them |
| Note what each member has synced | That may never be committed, so a power cut and one lost disk would raise a false alarm |
| Give members a single end's whole anchor, with its ring | The log already survives a minority's disks, and the sender would write everything twice |
| **Note each commit marker** | It is committed, so any one member's word is true. The receiver waits for markers anyway |

The label has the log's rank, so a lost confirmation or ballot shows as well as a lost message. It also has the last epoch, which
keeps fencing tokens rising, and the ends of 24 incarnations. Without those a rollback named every position from 1. A sender's says whether it is drained.

## What a label proves

- One that outranks the log proves that the group has forgotten. The receiver's position then binds both logs.
- A majority's labels bound the stream, unless the far end remembers more. That stands in for a far end that has kept running.
- They do not vouch for Kafka offsets at the other end, which move without any message.

## Costs

- The receiver syncs two files for each marker, side by side. A confirmation now waits for a marker, which is one more sync.
- The sender syncs a marker every 20 ms while its log grows, and when it rests. ["Accepted" waits for it.](bugs/group-does-not-name-its-last-messages.md)
- A member whose anchor fails counts as one whose disk fails.

## Limits

- After more than 23 changes of the sender's leader since a backup, a rollback names too many positions, as after 24 starts of a single sender.
- Members that are restored with their anchors, at both ends, are noticed only by a mark or a bookmark.
