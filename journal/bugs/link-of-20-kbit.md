# A link of 20 kbit/s carries next to nothing (open)

**Found by** an independent test of the paths, on real processes.

## How it showed

The first message took 58 to 102 s, and the stream then had 6 to 47% of the link. It depends on the machine's load.

## Cause

Not isolated. The link is offered about twice its rate, and is dialled again every 5 to 16 s. `scheduled/window.rs` assumes a
least rate, and the first window of flooding takes 6.5 s to cross. No fix was tried.

## Test

`tests/open_bugs/paths/link-of-20-kbit-carries-next-to-nothing.py` is expected to fail.
