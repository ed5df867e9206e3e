# W2, sequel: a sender's dead branch was output from the receiver's folder

## How it showed

The author of [an earlier fix](w2-restored-twice.md) copied a sender's segments into a folder of the receiver. One had accepted messages that the stream went on without, and followed on from that log. An `allow_behind` reader got them.

## Cause

The receiver's sealed files hold only what it has vouched for, and nothing told a sender's from those.

## Fix

The sender opens each segment with an entry without a body. At a receiver's start such files count past the checkpoint only up to a mark that its own have too. The rest is hidden, and sent again.
So they can still stand in for a lost file.

Doubting every unknown writer was rejected: a rewind could then delete the later files of a receiver, which an operator has put back. A bit in the salt would have been set in half of all earlier files.

## Test

`a_senders_dead_branch_that_follows_on_from_the_receivers_log_is_shown_to_no_reader` in `recovery/mixtures.rs`, which failed without the fix. It now also has an open file, and a current folder.

## Cost

36 bytes in each of the sender's segments, which earlier programs pass over.

**Attacked.** With real processes, a sender's files with a dead branch of 200 messages were put into the receiver's folder: sealed or open, beside old or current files, in place of those, and as the whole folder. No reader got that branch, and the stream went on. The programs before the fix showed it.

**Attacked.** A second tester played those five cases again. With the opening entry of each of the sender's files zeroed or garbled, all accepted messages were still saved, and no warning stayed. Folders also went back to c69c06f and forward again.

## Sequel: a damaged first entry, or a file of an earlier version

Both were still taken for the receiver's, since only that entry told. There are now three signs (`log/src/origin.rs`).

- The lower half of a salt counts up from a number that follows from the upper half and the end. It is in the file's name and under every header's checksum, so no damage takes it.
- In every version the receiver leaves two entries between its commits, and the sender one. The room that they take tells even if they are damaged. A start now keeps both at the end of an open file.
- An earlier version's file with one commit can be the same at both ends, byte for byte. Unless the receiver's own marks tie it, readers and checkpoints stop before it until a sender has agreed. It is neither hidden from the receipt nor rewound, since it may be the last copy.

`..._although_the_first_entry_of_its_segment_is_damaged` was expected to fail before. `an_earlier_senders_file_in_the_receivers_folder...` in `plain/versions.rs` uses the files of 96a3072, and failed without the fix.

The format is the same. If a file of the third kind is a dead branch, both ends stop for a fork until that folder is emptied. If it is the receiver's own, and was sealed before any checkpoint passed it, `allow_behind` gets it only once a sender is heard.
One earlier sender's life in 65,536 has salts that pass for a receiver's.

**Attacked.** In 64 cases over four versions, the receiver's own last commits were never lost or withheld. In one, at bb3db6a, a dead one-commit file of 96a3072 replaced a saved message that the sender's checkpoint had yet to cover (5 of 5 replays).

**Attacked.** A tester of the fixes put such a file of 96a3072 beside a sender that had saved another message there since its checkpoint. With no anchors and no generations, the sender took its own batch for the replaced one, and adopted the dead branch.
It now compares marks first whenever the receiver has forgotten an agreement, and both stop (`..._although_there_are_no_generations_and_no_anchors` in `recovery/histories.rs`, which failed before).

**Attacked.** That case now stops for a fork, as do dead branches that are shorter than the true one, as long, or longer. No dead message was read.
