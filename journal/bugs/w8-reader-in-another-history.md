# W8: a reader went on in another history

**Found by** the review of 96a3072.

## How it showed

A named reader had read `first, old 2, old 3`. Both disks were rolled back, and the stream grew past position 3 before the reader came back.
It printed `new 4` and was not refused. It went on in another mesh's stream too.

## Cause

A reader was known by its position alone, so only a position beyond the end could give a rollback away.

## Fix

Each message carries the first 16 bytes of its batch's digest, which stands for the whole history. With the position that is the reader's *mark*.
`Read` and `Confirm` take it as `after`, and do nothing until the receiver has found the same digest: in that batch, in the next one (so the last
pruned position works), or at the end of the log. In a hole they wait for the refill. A named reader with a wrong mark is refused until it is reset.

Both clients send the mark by themselves. Across restarts there are `after=` in Python, `ReadRequest::after` in Rust, and `--marks` and `--after`
for the commands. The example consumer keeps it in its database. A program that keeps only a number is as it was.

## Test

`marks.rs` in the trial's recovery tests; `a_reader_does_not_go_on_in_a_history_that_was_rolled_back` in `plain/reading.rs` and `tests/test_client.py`;
`a_database_is_not_carried_on_from_another_stream` for the consumer.

## Cost

The API gains three fields. Each message that is read has 18 more bytes, and the receiver hashes each batch for each reader. A `confirm` with a mark
reads the log as far as that mark. Speed was not measured. No file changes its format.

**Attacked.** Two named Python readers came back by their marks and confirmed, while both ends pruned at once, through 107 kills, pauses, and old and empty disks.
Neither was refused or skipped a message, and none of 128 reads to the end was short. Confirmations and reads with a mark could [wait for ever](w8-waits-with-a-mark.md).
