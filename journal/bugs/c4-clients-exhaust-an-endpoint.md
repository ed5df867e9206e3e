# C4: a client takes all calls, all memory or all file descriptors

**Found by** the review of 96a3072.

## How it showed

A certificate that could only read took all 10,000 calls of the sender. Unfinished requests took either endpoint past 2 GB, and so did 1,000
honest producers; 250 stalled readers of empty messages came close. Idle connections used up the descriptors, so that the log failed and a
reload could not open the config.

## Cause

Seats were given, and up to 4 MB decoded, before rights were checked. Nothing bounded connections, calls or their sum. gRPC's decoder kept a
buffer of its longest request for as long as a call lasted, and a reader held a whole unpacked batch.

## Fix

Connections, calls, windows and long requests are leased from fixed quotas (`endpoint/service/budget.rs`), of which one certificate never
gets all (`access/quota.rs`). [security.md](../../crates/endpoint/README.md) has the numbers.

The endpoint now drives HTTP/2 itself, and hands gRPC whole requests. That lets it look at the rights and the length before it gathers a
request, size each connection's window, and count a call until its last answer is written. Frames are copied as they come, since a short one
that waits holds on to the whole buffer that it was read into.

## Test

`greed.rs` in `crates/scree/tests/plain`, and the test in `access/quota.rs`. By hand, 2,500 honest producers behind a full window took the
sender to 451 MiB, and 8,000 calls on 2,000 connections that sent without end and took no answers to 699 MiB.

## Cost

There is room for about 2,900 producers with a connection each, and one certificate gets three quarters of any quota. Windows shrink from 8
MiB for the first connection to near 128 KiB for the 200th, which slows a late one on a long line. Requests are copied once more: for 400,000 messages the
sender's client threads took 1.0 to 1.3 s of CPU against 0.9 to 1.0 s, on a busy machine and a build with debug checks against a release build.
The
endpoint no longer ends a call at the client's `grpc-timeout`, and leaves that to the client. A vanished client is noticed after three
minutes at most, where it was two.

**Attacked.** The scripts pass. grpcio's deadlines, cancellation, half-close, health, reflection and 3,000 calls at once went as on 96a3072. Hand-made frames found [memory that nobody paid for](c4-unpaid-frames.md), and honest producers [a deadlock](c4-waiting-requests-block-their-connection.md). Over 13,000 connections of random frames ended no process. They did trip a debug assertion in `h2` as it drops a dead connection, which a release build leaves out.
