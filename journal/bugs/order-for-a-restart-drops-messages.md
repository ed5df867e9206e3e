# The order for a restart gave up saved messages

**Found by** an independent test of the operator's tools.

## How it showed

A replaced sender came back with an unsaved backlog, and the receiver had restarted. Both stopped, since nobody could tell that the stream went no
further. That stop names no loss, and the manual says to overrule it. The order then dropped the accepted backlog without another stop. If the
receiver's disk was empty, the backlog instead replaced saved messages that the receiver's anchor knew of, and `rolled_back` began at position 1.

## Cause

The ends first compare lengths, and only later histories. So the milder stop came first, and its order released both anchors from everything.

## Fix

An order records the kind of its loss: what no anchor has seen, what was accepted, or what was saved. It lifts no stop of a graver kind. One for
accepted messages also holds only while the logs reach the first that it has named.

A rollback no longer names what the sender's anchor had seen saved, unless an anchor remembers an earlier rollback.

## Test

`an_order_for_a_restart_gives_up_nothing_that_an_anchor_has_seen` in `recovery/overrules.rs`.

## Cost

Such a return takes two orders.
