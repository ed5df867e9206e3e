# `receipt verify` accepted a retired key

**Found by** an independent test of membership and keys.

## How it showed

With the charter in a subfolder, it accepted the retired key's receipt and refused the current one.

## Cause

It looked for the log only beside the charter.

## Fix

It finds the endpoint's config in or above that folder, or takes `--config`, and derives the membership as a start does.
It refuses if the endpoint has had a later one. For a bare copy of a charter it says up to which serial it knows.

## Test

`a_receipt_is_judged_by_the_log_wherever_the_charter_lies` in `crates/scree/tests/plain/withdrawals.rs`.

## Cost

None. A bare copy is still judged by itself, since auditors have nothing else.
