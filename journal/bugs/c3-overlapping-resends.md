# C3: resends made the receiver hold many times the window

**Found by** the review of 96a3072.

**How it showed.** Relays withheld one early packet and most acknowledgements. In the simulator the receiver then held 221 MB for 4 MB of data.

**Cause.** It kept each resend that began at a new offset. And a piece that it kept held its whole packet in memory, repeats included.

**Fix.** Only bytes that have not come before are kept. They are copied out unless the whole packet is new.

**Test.** `resends_that_are_cut_at_other_offsets_are_kept_once` and `a_new_piece_does_not_keep_the_repeats_beside_it`, in `crates/mesh/src/endpoint/inbox.rs`. Both weigh the heap.

**Cost.** One copy of the new part of a packet that is partly a repeat.

**Attacked.** A packet that was all new still kept its whole frame, with the corridor and the envelope. So short messages that came one by one behind a gap held
many times their size: over 2 MB for 100 KB, with heads of 2,000 bytes. Data under 8 KiB is now copied too (`a_short_piece_does_not_keep_the_head_of_its_packet`).
