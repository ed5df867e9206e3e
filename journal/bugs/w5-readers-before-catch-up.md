# W5: a restored receiver answered for named readers

**Found by** the review of 96a3072.

## How it showed

On an old or empty disk, and before it had heard from the sender, the receiver took a refused reader's confirmation, and both ends pruned on it. A reset ended another
reader's refusal, or reported success and was undone. A reader in good standing got a refusal that had been ended.

## Cause

The receiver waited for the sender's list of refused readers only while a session said that there was a later one. With no session it did not wait.

## Fix

It waits until an open session has named the sender's version and it has that version, also if the session ends meanwhile. Until then `Confirm` and `ResetReader` give `UNAVAILABLE`,
the second after 5 s. A read by a reader that the disk lists as refused is held, or with `allow_behind` gets `UNAVAILABLE`.

A reset succeeds only once both disks have it. A folder that is seen to be old takes the sender's list whatever its own version, which may be one that was never shared and has been used again.
A receiver that has stopped answers both calls with its stop, as `FAILED_PRECONDITION`.

It does not wait for the backlog as well, since a confirmation is what cures a full disk.

## Test

In `recovery/readers.rs`: `a_restored_receiver_answers_for_no_reader...`, `a_reset_that_only_a_backup...` and `a_session_that_ends_before_the_refusals...`. With real processes,
`a_reader_whose_refusal_was_ended...`. Each failed without the fix. `a_stopped_receiver_says_so...` covers the stop.

## Cost

After any start of the receiver, nobody can confirm or reset until the sender has been heard. A reset needs the sender at any time. The clients retry a confirmation by themselves.

**Attacked.** Its scripts pass, also that with a stopped receiver. The wait could leave a full disk [with no way to confirm](w4-full-disk-waits-for-room.md), which is mended.
