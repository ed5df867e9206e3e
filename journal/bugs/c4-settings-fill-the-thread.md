# C4, sequel: one certificate's settings starved the other clients

**Found by** a tester of [the clients' pace](c4-calls-fill-the-thread.md).

## How it showed

A connection opened 3,000 calls, and changed its window's size again and again. Another certificate's reader got half of its messages or none, and the receiver reported `stuck`.

## Cause

HTTP/2 goes through all open calls for each such frame, which was charged like any other.

## Fix

`SETTINGS` and `GOAWAY` are charged for each call that the connection has had open at once, and headers by the byte. A read with over 300,000 such visits ends its connection, since it would be paid for too late.

## Test

`settings_cost_more_beside_many_calls_and_a_heap_of_them_is_refused` in `plain/frames.rs` failed without the fix. The tester's script passes. The charge for headers has no test.

## Cost

A client with 12,000 calls pays 4 ms for each change of its settings, and is cut off for over 25 at once.

**Attacked.** It held at 3642f34. Clients with 3,000 or 11,000 calls sent settings in heaps just under the bound, with windows that went between 0 and 1 or 0 and 2^30 over waiting answers, and `GOAWAY`s, one case at the sender.
Another certificate's reader kept its 2,000 messages a second, with a median wait of 36 ms at most, and the endpoint took up to 61% of a core. At 17df709 one of those cases took 98%, and the wait was 576 ms. One run each. The charge for headers was not attacked.
