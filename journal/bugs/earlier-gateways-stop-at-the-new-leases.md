# Gateways by the earlier manual stopped at the new rules for leases

**Found by** an independent test of the clients.

## How it showed

One died of `Displaced` after a pause. On the earlier library, a lone one was refused at its second new lease within one
backlog, if it was ahead of its confirmation.

## Cause

A refused confirmation now fails aloud. The earlier library gives neither its last token nor `done_through`.

## Fix

**In part.** A displaced reader's `confirm` waits up to 5 s, while another holds the lease, and succeeds once that one
has confirmed the position. Otherwise it must still fail, or a standby would repeat what a program takes for confirmed.

**The refusal stays.** A lone reader that comes back sends the same request as a displaced one whose commands the plant
has refused, and serving that [skips them](two-handovers-make-gateways-skip.md). Three ways round were considered.
Starting it after the confirmation is `DATA_LOSS` to the earlier library. Trusting it if no rival was seen fails when
the holder is cut off before the rival starts. Marking each digest with its lease would work, but readers could no
longer compare marks. The remedy is the new library, or `scree confirm` with what is done.

## Test

`test_a_displaced_readers_confirmation_waits_for_that_of_its_successor` in `tests/test_control_room.py`.

## Cost

`Displaced` can come 5 s later.
