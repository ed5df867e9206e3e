# W1: a displaced endpoint gave saved positions to other messages

**Found by** the review of 96a3072.

## How it showed

A standby sender saved `open 18` at position 2. The receiver lost its disk, and the first sender, which had only been cut off, refilled it. Position 2 was then saved and read as `close 4`.
A displaced receiver did the same to an emptied sender. With no disk lost it ended reads early and refused a sound reader, and beside its standby it made the sender change sessions without end.

## Cause

All that an end knew of a takeover was in its data folder, and was lost with it. A change of receivers left no trace at all, and a receiver that had caught up once took its own end for the stream's for as long as it ran.

## Fix

- Each session is a generation. The data folders note it, and so does each end's anchor, in a folder of its own. If both folders are behind an anchor the stream stops, until a current one turns up or an operator runs `scree reinstate --overrule`.
  [The stream layer](../../crates/stream/README.md#generations-and-anchors) has the order of the writes.
- Each anchor notes how far its log goes in each commit. That shows up a backup from the same generation.
- The receiver's anchor also has its ballots, so an emptied receiver still fences a displaced sender.
- The sender stays with its last receiver while that answers, and fences the other once there are two whole copies. If the last is silent for 5 s, the other is taken back like an old disk.
- A receiver names an end, or judges a reader's claim, only after the sender has echoed a number that is newer than the request.

Still not seen, since nothing that the two ends hold can show it: two displaced machines that meet each other, and an anchor that is lost with the data while the far end is a displaced one. In both, the two are
in just the state of a stream that never had a takeover. Anchors do not change that, since a takeover writes only to the machines that take part in it, and relays can be made to say anything or nothing. Each has a test that is expected to fail. An earlier unit, which lets nothing be written outside the data folder, is a case of the second.

## Test

`testing/trial/tests/recovery/standbys.rs`, and `an_empty_receiver_is_backfilled_from_an_outdated_sender_only_on_purpose` in `crates/scree/tests/plain/storage.rs`. The trial now starts standby receivers, crashes inside the anchor,
and brings displaced machines back just as the far end loses its disk. `tests/model/anchors.rs` checks the order of the writes.

## Cost

- Protocol: the endpoints speak version 7. The receiver's status grows by up to 90 bytes, and the sender's by up to 31.
- Format: the register `generation` in the data folder, and the anchor's folder. Earlier folders and configs start as they are. Under an earlier unit the anchor falls back into the data folder, and protects nothing.
- Speed, not measured: a new session takes one more round trip, and some eight more syncs at each end. A read that is to end waits one round trip. Each commit costs [one more sync](w1-note-lost-in-a-power-cut.md).
- Availability: without the sender, a read does not end unless it allows the receiver to be behind. Backups of different generations, or one backup beside an empty disk, need `--overrule`.

**Attacked.** The scripts pass, and the longest status has 494 of its 512 bytes. Four things broke, and are mended: [a power cut](w1-note-lost-in-a-power-cut.md), [a crash after a rollback](w1-crash-after-a-rollback.md),
[two receivers with a loss](w1-two-receivers-with-a-loss.md) and [overruling as root](w1-overruling-as-root.md). An upgrade from 96a3072, a lost disk and an overrule worked
with real processes of another user under a read-only config, with and without a folder for the anchor. They were not run under systemd.

## Mended by [new rules](../admission.md)

A key now dies with its anchor, and two replacements at once stop. Both expected failures pass.
