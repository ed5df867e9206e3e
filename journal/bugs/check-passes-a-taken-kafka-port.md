# `scree check` passed nodes that could not start

**Found by** an independent test of the operator's tools.

## How it showed

It passed a sender whose Kafka port was taken. It was also known to miss a log that cannot be opened, files that only root may use, and another program on a relay's port.

## Cause

It repeated some steps of a start, and left out others.

## Fix

It tests Kafka's port. At a stopped endpoint it runs the real opening of the log, on an overlay that keeps all writes in memory, so there is no second list of rules to fall behind. Folders of formats 1 to 3 are left out, since their anchor must first be moved. As root it repeats its checks as the key's owner. It looks up who holds a relay's port in `/proc`; a lock would not do, since the older relay that runs during an upgrade takes none.

## Test

`crates/scree/tests/plain/checking.rs`.

## Cost

At a stopped endpoint, the time and the memory of a start.
