# A read from "now" replayed old commands, back to the receiver's start

**Found by** an independent test of the clients. It came with [the fix of "now"](now-skips-what-came-during-an-outage.md).

**How it showed.** A read began in an outage, and was itself cut off while the stream ran again for a minute. It then gave all 30 commands from before it began.

**Cause.** The receiver forgot every other entry in its list of past ends whenever the list was full, so the oldest gaps doubled each time. It also ignored the exact end in its own stamp.

**Fix.** A stamp's end counts, unless positions have been given up since. The list forgets an entry only if its neighbours lie within a 512th of their age.

**Test.** `a_late_question_is_told_an_end_of_little_earlier_and_a_stamped_one_the_very_end` in `crates/endpoint/src/receiving/ends.rs`.

**Cost.** The list takes up to 0.8 MB for each stream. A reader whose first question comes a minute late, on a busy stream, can still get what was saved in the 0.12 s before it began.
