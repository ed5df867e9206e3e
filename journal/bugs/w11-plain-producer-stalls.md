# W11, sequel: a plain producer stalled for good after `CATCHING_UP`

**Found by** somebody who tried to break an earlier fix.

## How it showed

A producer written from scree.proto alone goes on from `next_seq` after any refusal. Once `CATCHING_UP` gave 2^63 - 1, it had nothing to send under that
number, and waited for ever on a healthy stream. So did one that only ever goes back to `next_seq`. Both had their messages saved with 96a3072.

## Cause

The false 1 had made such producers send again. The true bound does not, and the sender said nothing when it had caught up.

## Fix

A call without `after` that was given the bound gets the refusal once more, with exact numbers, after the sender has caught up. The sender looks every 2 s.
A call that sends again sooner gets its ordinary answer and no more, and so does one that has only ever asked.

The bound stays. With 0 or 1 a producer could take an accepted message for refused, and that is a wrong answer. So a producer that has sent nothing, keeps the bound
and overlooks the counts in the answers to its later questions is not helped.

## Test

`a_producer_that_goes_on_from_next_seq_outlasts_the_catching_up` in `plain/sending.rs`, which failed without the fix.

## Cost

Such a producer goes on up to 2 s after the sender is ready, and gets one answer that it did not ask for.

**Attacked.** By reading only. The repeated refusal takes its numbers under the stream's lock, and the question behind it can never be taken as a message. No way to a false number was found.
