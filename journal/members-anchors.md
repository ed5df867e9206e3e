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
keeps fencing tokens rising, and the ends of six incarnations. Without those a rollback named every position from 1.

## What a label proves

- One that outranks the log proves that the group has forgotten. The receiver's position then binds both logs.
- A majority's labels bound the stream, unless the far end remembers more. That stands in for a far end that has kept running.
- They do not vouch for Kafka offsets at the other end, which move without any message.

## Costs

- The receiver syncs two files for each marker, side by side. A confirmation now waits for a marker, which is one more sync.
- The sender syncs a marker every 50 ms while its log grows. No answer waits for it.
- A member whose anchor fails counts as one whose disk fails.

## Limits

- The sender's labels lag by up to 50 ms, so what it names after the loss of all its data folders can be short by that much.
- After more than five changes of the sender's leader since a backup, a rollback names too many positions. So it
  [can after one](bugs/rollback-of-groups-names-the-whole-stream.md), within 50 ms of that leader's first batch.
- Members that are restored with their anchors, at both ends, are noticed only by a mark or a bookmark.
