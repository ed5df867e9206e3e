# C8, sequel: neighbours took a relay over its 128 MB

## How it showed

A tester of the transport found it. With the guarantee on a long link that paused now and then, 19 hoarders took a relay to 127, 129 and 140 MiB. The limit is 122.

## Cause

A profile of the heap at a peak of 95 MiB showed that it was not the allocator's slack.

1. 49 MiB were answers to old beacons. Each frame kept its encoder's buffer of 1 KiB, and counted as under 400 bytes. The guarantee's answers and headers were undercounted in the same way.
2. 5.5 MiB were the array of one outbox. It kept the room of its longest queue until it was empty, and that was not counted. By reading, a neighbour that takes all but the last frames could leave such an array on each connection.
3. [The bounds](c8-common-bound.md) came to 111 MiB with the guarantee's and the fast router's, which left nothing beside the program.

## Fix

1. A frame's head is copied to a buffer of its own length.
2. An outbox is a linked list.
3. At a relay, what is queued and what waits behind gaps come to 33 MiB together, where it was 39. Sending gives way, from 24 MiB to 18 at the least. No bound on one link has changed.

The bounds now come to 105 MiB. The same attack now gave 97 and 99 MiB, and one with longer pauses and more load 91 (a development build). The link that paused was cut off two or three times, as before.

## Test

`an_outbox_takes_no_more_memory_than_it_counts` in `net/src/frame.rs` measures the heap, and `a_relays_bounds_leave_an_eighth_of_its_128_mb...` in `hoard.rs` adds up the bounds. Each failed without its fix.
No test of the suite plays the whole attack.

## Cost

Each frame takes a copy of its head and two small allocations more, which was not measured. While over 9 MiB wait behind gaps, there is less room for sending.

Two things that TCP connections hold [were left out of the sum](c8-kept-tcp-connections.md) at first.

**Attacked.** The same attack took a release build of 17df709 to 64 and 95 MiB, and one of c5cdbcb to 146, on two crowded cores.
