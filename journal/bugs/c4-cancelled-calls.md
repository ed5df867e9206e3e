# C4, sequel: calls that were cancelled at once cost their connection

**Found by** a developer, while working on a related bug.

## How it showed

grpcio began 100 calls on one connection and cancelled them. The sender hung up, which also broke a producer's call on that connection. 96a3072 kept the
connection in the one run that was tried.

## Cause

`h2` hangs up once 20 calls are cancelled before they have been handed over. One read can bring many more.

## Fix

The bound is now that on all calls of a connection. [The toll](c4-unpaid-frames.md) charges for each from its first frame, so these take no memory that is not paid for.

## Test

`frames::calls_that_are_cancelled_at_once_do_not_cost_the_connection` in `crates/scree/tests/plain`, which failed without the fix.

## Cost

A client may now begin and cancel calls without end, as it could already make short ones. Speed was not measured.

**Attacked.** At 9c99fd2, clients under TLS began and cancelled calls as fast as they could, on 1 to 300 connections. No endpoint crashed or went over 140 MiB, and each recovered at once.
But the receiver has one thread for its clients, and nobody is charged for its time. At several hundred thousand calls a second, also mere health checks, another certificate's reader got little or nothing, and the receiver
reported `stuck`. It was the same at c69c06f. At under 200,000 a second the reader kept up.
Each certificate [is now paced](c4-calls-fill-the-thread.md).
