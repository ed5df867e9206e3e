# A plain call's refused messages were never compared

- **Found by** an [independent test](../attacking-the-senders-fixes.md) of the comparison of repeats.
- **How it showed.** A call's message 1 met a full window. Another program saved its own message 1. The call's message 2 was then taken, and it heard `saved_through: 2`.
  A call that sent other messages under used numbers during a catch-up, and fell silent, was told that those numbers were saved.
- **Cause.** A message was compared only if it was a repeat when it came, at a sender that had caught up.
- **Fix.** A call remembers what it has had refused, and hears no count that covers any of it before a comparison. Messages that came during a catch-up are hashed, up to 65,536, and are compared like any repeat.
  Of the others it keeps only the numbers, and it ends with `UNAVAILABLE` if another call has used one.
- **Options, by reading.** Ending every such call would end a true resend's after each restart, where the API promises exact numbers. Lower counts would say that accepted messages were not. Hashing all
  would add work just when the window is full.
- **Test.** `what_a_plain_call_had_refused_during_a_catch_up...` and the one after it, in `plain/twins.rs`.
- **Cost.** Up to 2 MiB of a call's allowance. Calls with a bookmark do nothing more. A program that opens a new call and goes by its counts is still not protected.
