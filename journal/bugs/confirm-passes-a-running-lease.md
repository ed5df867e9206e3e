# `echo N | scree confirm` got past a running lease

- **Found by** reading the code.
- **How it showed.** It confirmed commands that the holder had not carried out, so a standby would skip them. Each further line also waited for a sync of its own.
- **Cause.** The first line of the input always passed for what a pipeline had done before it began.
- **Fix.** Only a mark does, since it shows that the program has had that message. Of the lines that have come meanwhile under one token, only the last is sent.
- **Test.** `confirm_takes_no_bare_position_past_a_lease` and `confirm_sends_only_the_last_of_the_lines_that_wait` in `plain/gateways.rs`.
- **Cost.** A line that the next one covers is not checked.
