# Gateways by the earlier manual stopped at the new rules for leases

**Found by** an independent test of the clients.

## How it showed

One died of `Displaced` after a pause. On the earlier library, a lone one was refused at its second new lease within one
backlog, if it was ahead of its confirmation.

## Cause

A refused confirmation now fails aloud. The earlier library gives neither its last token nor `done_through`.

## Fix

A displaced reader's `confirm` waits up to 5 s, while another holds the lease, and succeeds once that one
has confirmed the position. Otherwise it must still fail, or a standby would repeat what a program takes for confirmed.

A lone reader that came back sent the same request as a displaced one whose commands the plant had refused, and serving that
[skips them](two-handovers-make-gateways-skip.md). The only thing that such a reader brings back is its mark. So in an exclusive call without
`done_through`, the digests of the positions that an earlier holder may have had end in the call's token. A mark with the last holder's token
shows that nobody has fenced the work before it, and that reader is served. So is a standby that shares the holder's store.

Starting the reader after the confirmation was not chosen, since that is `DATA_LOSS` to the earlier library. Nor was trusting it if no rival
was seen, which fails when the holder is cut off before the rival starts.

A reader that really was displaced, and whose successor has not confirmed as far as it had got, is still refused. It may have been fenced,
it does not say what it has done, and the earlier library cannot be sent back. A lone reader that stores a bare position is still refused too,
since a displaced one without a mark sends the same.

## Test

`test_a_displaced_readers_confirmation_waits_for_that_of_its_successor` in `tests/test_control_room.py`, and the two tests of a gateway
`that_gives_only_its_mark` in `tests/test_handovers.py`. There, `test_a_lone_gateway_that_gives_no_done_through_goes_on_after_two_crashes`
has no mark, and is expected to fail.

## Cost

`Displaced` can come 5 s later. Those digests are 59 bytes longer, and only their front equals another reader's.
