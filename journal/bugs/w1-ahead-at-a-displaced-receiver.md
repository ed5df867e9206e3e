# W1, sequel: a displaced receiver told a reader that both ends had lost messages

**Found by** a tester of the core, in a storm.

## How it showed

A standby had saved through 60. The first receiver was cut off, and told an `allow_behind` reader from 61 that the stream ends at 10, and that both ends had lost the rest.

## Cause

Such a read asked for no fresh word from the sender, and was judged by that of a session long past.

## Fix

Every read asks. One that may be behind is served without the answer, but is not called ahead without it. If it starts beyond the end, it waits 5 s for the answer, and then fares as at a restarted receiver.

## Test

`a_read_that_may_be_behind_is_called_ahead_only_on_the_senders_word` in `plain/reading.rs` failed without the fix. The tester's script passes.

## Cost

That wait.

**Attacked.** Six followers at a displaced receiver each got just their messages once it was taken back, and one with a forged mark was refused. With a sender, a read beyond the end is refused at once. As before the fix, a named reader that starts beyond the end waits for the sender without a limit, and so does each later read under its name, even one that may be behind.

## Sequel: a sender that died in the catch-up

**Found by** the trial, in seed 16003617. A displaced receiver was taken back and caught up, and the sender died before it had anchored that session. The next found the folder current, so the receiver kept the end that it had been told
before it was displaced. A reader that had been waiting beyond that was then called ahead.

The receiver now takes the new end as soon as a sender finds its folder old. `a_displaced_receiver_names_no_early_end_after_a_sender_has_died_in_its_catch_up` in `recovery/standbys.rs` failed without that. It costs nothing.

**Attacked.** At 68a8419, two storms with 77 steps of backups, restores, takeovers and kills refused no reader and gave no wrong answer. The last sequel's exact moment was not aimed at.
