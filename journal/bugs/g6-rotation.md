# G6: a key rotation stopped the guarantee

**Found by** the review of 96a3072.

## How it showed

The sender had retired its old key, and a relay had not yet been reloaded. Nothing was saved in the guarantee's turn, over an honest live path, until the relay was.

## Cause

The relay held the old key's last beacon, which outranked the new key's first, and answered with it. The sender took that for a forgery, so it never outbid it.

## Fix

A node keeps one clock for each accepted key of an origin, and compares only beacons under the same key. Letting the successor outrank the old key would have had the same fault for a sender that goes back to that.

## Test

`the_scheduled_mode_uses_relays_that_have_not_retired_the_senders_old_key` in `mesh/tests/rekeyed`, which failed without the fix, and a unit test in `forwarder.rs` for both orders.

## Cost

During a rotation a beacon that is no exact repeat costs up to four signature checks, where a stale one cost none. No format changes.

**Attacked.** By reading only: beacons under two keys, repeats and a reload. Nothing was found. With real processes, that cost [stopped the stream](g6-old-beacons.md).
