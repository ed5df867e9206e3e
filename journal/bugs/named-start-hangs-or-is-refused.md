# A named reader with a start hung without a sender, and was refused after a rollback

**Found by** an independent test of the clients, and the second by reading.

## How it showed

With the sender gone and the receiver restarted, `--as scada --from oldest --allow-behind` waited for ever. After a rollback, `--as scada --from now` was told to give a mark, which it cannot.

## Cause

The name's confirmation is unknown until the sender is heard, and the answer said to try again. And `Locate` gave a named start no mark.

## Fix

With `allow_behind`, the start is refused after 5 s, with what to do. The anchor's own value would not do: it can be low, or from before a rollback.
A named start gets its mark. That lies at or before the confirmation, which a rollback takes back, so it vouches for nothing new.

A named start is never refused for an unknown end, as it briefly was after a planned move. Its confirmation fixes its place.

## Test

`test_a_named_start_that_allows_being_behind_is_refused_without_a_sender` and `test_a_named_reader_begins_by_itself_after_a_rollback` in `tests/test_starts.py`.

## Cost

None.
