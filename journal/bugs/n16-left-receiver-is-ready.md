# N16: a receiver that the sender had left said that it was ready

**Found by** the check of the promises.

## How it showed

Two receivers ran while saved messages were lost, so neither was fenced. The one that got nothing more said *running*, and passed `/readyz` and `/healthz`.

## Cause

It still heard the sender's status, and ignored the part that named another session.

## Fix

The sender's standing names its generation. A receiver that hears of a later one than its anchor's reports `catching_up`, until it hears its own session again.

## Test

`two_receivers_that_have_both_lost_messages_do_not_take_turns_for_ever` in `recovery/standbys.rs` now checks both states, and failed without the fix.

## Cost

12 bytes in the sender's status, within version 8. Its readers are not told: they wait, and no read ends, as before.

**Attacked.** With real processes the one that was left failed `/readyz`. It served again once the other was killed, and the two changed places again when that came back.
