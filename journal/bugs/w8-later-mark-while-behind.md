# W8, sequel: a read that may be behind passed any mark beyond its end

**Found by** a tester of the clients.

## How it showed

With the sender gone and the receiver on a backup, `scree read --allow-behind --after MARK` printed nothing and exited with 0, even for a mark that no stream has.

## Cause

The read was ended for being past the end before it was refused for its mark. The earlier test began before the end, which `--after` never does.

## Fix

The mark is judged first.

## Test

`a_read_that_may_be_behind_does_not_wait_for_ever_for_a_later_mark` in `plain/reading.rs` now also begins at and after the mark, and failed so without the fix. The tester's script passes.

## Cost

None.

**Attacked.** It held at a restarted and at a displaced receiver: true and forged marks beyond the end were refused, and earlier true ones were served.
