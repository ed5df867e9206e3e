# C4, sequel: one certificate's cancelled calls starved the other clients

## How it showed

A tester of the API found it. At several hundred thousand cancelled calls a second, another certificate's reader got little or nothing, and the receiver reported `stuck`. It was the same at c69c06f.

## Cause

The receiver has one thread for its clients. They paid for memory, and not for time.

## Fix

The toll charges 50 µs for each call and 2 µs for each frame. A certificate that is over a second ahead of the clock is not read from until it has caught up (`service/pace.rs`).
Its connections share that, and connecting anew does not shed it. Nobody is cut off, and 12,000 calls may still be begun and cancelled at once. Without TLS each connection counts by itself.

Under the same attacks, on 1, 30 and 300 connections, the reader kept its 2,000 messages a second, with median waits of 9, 12 and 216 ms. One run each.

## Test

`a_certificate_cannot_fill_the_thread_with_cancelled_calls_however_often_it_connects` in `plain/frames.rs`, which failed without the fix.

## Cost

A certificate gets under 20,000 calls and 500,000 frames a second. A producer's requests and a reader's batches are frames of one call.
A read is paid for afterwards, so many connections can each bring one at once: with 300 the longest gap was 0.8 s.

## Sequel: several certificates

The author of the fix saw that nothing bounded the sum of the shares. All clients together now have two: while more than two are busy, each is charged more in proportion.
`many_certificates_together_cannot_fill_the_thread` in `service/pace.rs` failed without that. So honest clients get under 40,000 calls and a million frames a second in all.

## Attacks

**Attacked.** At 17df709, cancelled calls on 30 connections left another certificate's reader its rate, with a longest gap of 0.8 s (4 s on crowded cores). One certificate sent and read 15,000 messages a second, and bursts of 3,000 calls did not hold it up.
**One thing still broke**, as at c5cdbcb: `h2` walks all open calls for each SETTINGS that changes the window, and that costs the client 2 µs. With 3,000 calls on one connection, the reader got 971 and 0 of its 2,000 messages a second,
and the receiver reported `stuck`. The same frames with an unchanged window did no harm. Calls with 9 KB of coded headers also took a whole core, with a longest gap of 0.7 s.

**Attacked.** Without TLS, 40 s of short connections with cancelled calls left debts that still cut an honest producer to under a tenth 30 s later. A debt now goes with its connection (`a_connection_that_has_gone_slows_nobody`, which failed before). Several certificates under TLS were not tried.

**Attacked.** Under TLS, 30 and 300 certificates sent bursts of cancelled calls. An honest producer kept about 40% or more of its round trips, never waited a second, and recovered within about 10 s of the end.
