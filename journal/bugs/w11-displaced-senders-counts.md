# W11: a displaced sender that was cut off gave old counts (open for plain calls)

**Found by** a tester of the clients.

## How it showed

A standby had taken over and saved more. The clients' address then led to the first machine for 2 s. Both clients ended for good, with a false report that saved messages were gone.
A plain program asked where it stood, was told 0 where 1 was true, and sent a new message as 1. The standby skipped that, and called it saved.

## Cause

A sender answers from its own counts for as long as it lives.

## Fix

A call whose bookmark lies beyond the sender's counts ends with `UNAVAILABLE`, until the receiver has echoed a number that was drawn after that (`sender/claims.rs`). Our clients, and any that follow their rules, then lose nothing.

**Open for plain calls.** A displaced sender that is cut off knows just what a current one knows, and that one has to take messages until its window is full. So it has to say where a producer stands.
Nor can the standby help: it is asked for the count, and sees no payload. A fix would have to refuse every new plain call during each outage. It was not built.

## Test

`a_bookmark_beyond_the_counts_is_refused_only_on_the_receivers_word` in `recovery/clones.rs`, and `a_sender_that_is_cut_off_does_not_tell...` in `plain/clients.rs`, which failed without the fix. In the finder's case both clients now go on.
`a_displaced_sender_gives_a_plain_producer_no_old_count` is expected to fail.

## Cost

A producer whose messages are really gone hears so a round trip later, and not during an outage.

**Attacked.** Both clients sent to the displaced sender for 20 s and then went on, with all 23 messages in the stream. The plain call still gets the old count.
If the displaced sender holds a namesake's unsaved message under the bookmark's number, it ends the rightful producer's call with a false `ALREADY_EXISTS`.
