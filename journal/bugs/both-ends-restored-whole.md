# Both ends, restored whole, give saved positions to other messages

**Open.** It was filed as a limit of any system, which a review of the known issues found overstated. The design below is not built.

## How it shows

Both ends get their data folders and their anchors back from one moment. They agree with each other, so the stream goes on from there, and the status is 0.
`tests/open_bugs/operator/both-ends-restored-whole-reuse-positions.py` shows it, with relays that run throughout.

## What cannot work

The ends' bytes are those of a clean restart at the moment of the backup. So only a third party can tell. The sign of a copy (`crates/node/src/original.rs`) is no proof:
it also shows after a harmless move, and not after a disk's snapshot. If the relays are restored too, or all that know lie, nothing can tell.

To be certain, a message would count as saved only once more neighbours had synced its position than can be corrupt, and a start would have to hear nearly all of them.
That puts relays' disks into each commit, and lets one silent relay stop the stream. So a witness can only be a best effort.

## The design

1. **The note.** Once a second, if it has changed, each end seals a note under a key that it derives from its own: the stream's id, the `Tip` that is saved, and the
   `count` and `latest` of `Reused`. Each member's goes to its neighbours with the gossip. A relay can neither read nor forge one.
2. **The relay** keeps the last two notes of each neighbouring endpoint and stream, by the endpoint's incarnation, and writes them beside its membership log once a minute.
   An endpoint sends none before its first session, so a restored one cannot overwrite the proof.
3. **The question** rides on the inquiry that each start already makes (`crates/mesh/src/fleet/inquiry.rs`), and adds no wait. A note that comes later is judged too.
4. **The verdict.** A note with a lower `count` than the anchor's is ignored, so an overrule outlasts any replay. So is one whose tip the log has. Any other raises
   the end's `Testimony::output` and sets `has_missed_sessions`. `Meeting::check` then stops both ends as it does beside old data folders.
5. **The overrule** is the usual one, so readers are bounded and Kafka's groups refused. It sets `count` above that of each note that was seen. `count` needs more than its byte for that.

A corrupt relay can withhold a note, or hand it in late. It cannot stop a stream that was never restored, since each note is true. It can cause one more stop for each
rollback that the restore has wiped out.

## What would be left

The last second before the ends went down, a mesh whose honest neighbours are all silent for 3 s or have been replaced, and a key that was changed since the backup.
Relays of 0.6.0 would ignore the note, so they could upgrade one at a time.
