# N17, sequel: the only sender stopped as if another had overtaken it

**Found by** a tester of [that fix](n17-old-sender-fences-the-only-copy.md), which brought it.

## How it showed

Both ends lacked a range, and had not yet named it lost. The sender was killed as a session began. At its next start it said that another sender had served, and the live stream waited for `--overrule`.

## Cause

The receiver notes a generation before the sender's anchor does. The sender took that generation for another machine's.

## Fix

It is this machine's if the receiver's last agreement is with the very ballot that the sender's anchor holds. A ballot names a life, so no other machine's can be equal to it.

The anchor held only the last bid, so the stop remained if the next life was killed too, between its bid and its agreement (N39, found by the check of the promises).
It now keeps the last 255 lives that have bid, in a register of its own.

## Test

`the_only_sender_is_not_overtaken_by_its_own_incarnation_that_was_killed_in_a_handshake` in `recovery/standbys.rs` failed without the fix. The tester's script passes.
`nor_is_it_if_the_next_incarnation_is_killed_just_after_its_bid`, with up to 20 such kills, was expected to fail before the second part.

## Cost

Two syncs of the anchor and two of its folder at each start of a sender, and up to 8 KiB there.

**Attacked.** At 617d3c6 the case passed 6 times of 6, where 3642f34 had stopped in 6 of 11. It also passed with a further start and kill that the receiver did not hear.
What was left was real: with the next life killed as the receiver notes its bid, the only sender stopped until an overrule in 4 runs of 6.
The fix was not seen to let an old sender lose anything, in 14 drawn cases with restarts of it. In one it ran where it was expected to stop, and all was read. Its missing file may have been refilled by then, which was not recorded. It stopped in all 29 replays.

**Attacked.** The finder's two scripts passed once each. Longer runs of kills were not aimed at with real processes.
