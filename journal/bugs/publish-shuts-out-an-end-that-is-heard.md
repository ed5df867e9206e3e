# `scree publish` shut out a sender that was delivering

- **Found by** an independent test of the operator's tools. cdcd9d7f has it too.
- **How it showed.** No relay could call the sender. Its replacement was published too early at the receiver, without `--force`, and succeeded.
- **Cause.** Only an answer to the roll call counted as an objection, and that call could not arrive.
- **Fix.** If every member of the far end is to lose its key, and the stream still hears that end, that is an objection too.
- **Test.** `a_sender_that_cannot_be_asked_but_is_heard_is_not_shut_out` failed without it.
- **Limit.** A follower does not hear the far end, so publishing there still goes by the roll call alone.
