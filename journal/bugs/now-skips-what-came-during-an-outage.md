# "Now" left out commands that were sent after the reader began

**Found by** an independent test of the clients.

## How it showed

`scree read --from now` connected while the mesh was down, and ten commands were sent. When the mesh was back, it began behind them and said nothing.
`Describe` and Kafka's latest offset did the same.

## Cause

The end was taken once the sender had answered, and the backlog came with that answer. Each repeat of the question moved it further.

## Fix

The receiver answers [as of the reader's beginning](../readers-starts.md#as-of-the-readers-beginning), or refuses.
`Describe` [may name a later end](describe-names-too-short-an-end.md). A start at a time goes no further than "now". An independent test showed that one whose time was yet to come skipped the backlog, which it gets without an outage.

## Test

`test_now_is_when_the_reader_began_whatever_restarts_in_an_outage` and the three after it, in `tests/test_starts.py`.

## Cost

A start takes one more round trip to the receiver. A reader of "now" is refused if it began before a replaced or wholly restored receiver had heard the sender.
