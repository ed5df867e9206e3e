# S2: a refill held up the live stream

## How it showed

A receiver came back empty behind a link of 1 Mbit/s, of which the live stream needed a sixth. Live delivery stood still for 40 to 78 s.

## Cause

The taker kept 8 MiB of refill under way on any path, and live batches wait in the same ordered queue.

## Fix

The receiver sizes that window by delay (`keeper/pace.rs`). It starts at 16 KiB, and times each window from its grant to the disk. It doubles while that takes little longer
than the shortest time seen, and is otherwise set so as to queue for a second. Behind a live backlog it is at least half of the live bytes that came in the last round. The giver reads no
more than its credit, rounded up to a batch. The same case now stands still for 1.0 s.

The sender's refill keeps the full window, since no live batch goes that way.

A path that narrows suddenly must still carry the window that is already under way, once. Only a second queue in the port would mend that, and
`live_messages_do_not_wait_long_if_the_path_narrows...` is expected to fail.

## Test

`live_messages_do_not_wait_long_behind_a_refill_on_a_narrow_path` in `recovery/refills.rs`, which failed without the fix, and the test in `pace.rs`.
`a_slow_refill_is_sent_once` demanded that the port get all 4 MB at once, which was the bug. It now counts the bytes that the port gets, with the same deadline.

## Cost

Each session's refill takes nine round trips or more to reach its full window, and gets less of a busy path. In the simulator, one run each, 20 MB over three links took
0 to 30% longer with the fast router, and up to 55% longer with the guarantee layer alone. Beside a live stream that overloads the path, neither ended within 118 s, against 91 and 105 s before. That was with the first share, of a second's worth.
Its top speed with real processes was not measured again. No format changes.

**Attacked.** Its script stands still for 0.6 s. Behind a live backlog of T seconds the refill got only 1/T of the path: 467 s for what takes 88 s alone. It now gets a third, so a live
backlog takes up to half as long again meanwhile. `a_refill_gets_a_fixed_share...` failed without that. Delays that vary by seconds still pass for a narrow path and keep the window small, and
`the_window_grows_on_a_path_whose_delay_varies_by_seconds` is expected to fail.
The window's bound of 8 MiB then still cut that share to 3% behind a full live window, and the drill `reader-ahead` timed out on crowded cores. The share may now be up to 64 MiB, which the sender
holds in memory. It is queued in one piece, so live output can pause for half as long as its backlog is. `a_refill_keeps_its_share_behind_a_full_window...` failed without that.
