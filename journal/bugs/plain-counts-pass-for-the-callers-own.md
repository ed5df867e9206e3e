# A call without a bookmark took another program's message for its own

**Found by** [the work on comparing repeats](../comparing-repeats.md#counts), which left it open.

## How it showed

Two programs had one name. The message of one was lost on the way, so it asked for the counts, and was told that its number was saved. That was the other's message.

## Cause

A question does not show who asks, and was answered with the name's counts. So was any request that only repeated messages.

## Fix

A call without a bookmark is told nothing beyond the last message that it has sent, and each of those is compared. It is refused if the name has messages and its own numbers do not meet them.

| Option | Outcome |
|---|---|
| Demand a bookmark of every call | It also stops producers that resend what is unsaved, which are safe. |
| Answer a question with 0 | A program that numbers new messages by the count would use old numbers, and an equal command would pass for a repeat. |
| Keep the shared names on disk | It covers only names whose programs have been compared. |
| **Refuse only where the counts would cover what the call has not shown** | Only programs that resume from the counts have to change. |

`allow_plain_counts` gives the old answers, and with it the old guard for names that have had a conflict. The lab and the witness set it, since a resend would hide a loss from them.
Independent checks that resume from the counts run unchanged behind [a wrapper that sets it](../patches/scree-with-plain-counts).
What lies before a call's first message is still taken for its own, as with a bookmark that has no checksum.

## Test

`nor_is_one_whose_message_was_lost_on_the_way`, which was expected to fail, and `by_default_a_plain_call_is_told_only_of_the_messages_that_it_has_sent`, in `crates/scree/tests/plain/twins.rs`.

## Cost

A producer that asks for its counts without a bookmark is refused once its name has messages. It needs `after` with an empty checksum, a resend, or the option.
