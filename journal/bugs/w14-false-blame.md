# W14: the status blames a sound disk, an honest producer or a router that is turned off

**Found by** the review of 96a3072.

## How it showed

`receiver_not_saving` ("Its disk may be full") showed for some seconds while a receipt was under way. After a refusal the status blamed the
producer for `out_of_sequence`. With `fast_router = false` it warned for ever that the fast router had not kept up.

## Cause

One survey with nothing undelivered was enough to blame the receiver. Requests that were already under way behind a refused one counted as
the producer's mistake. The warning did not know the setting.

## Fix

The receiver is blamed once it has been in touch, and has had everything, for 3 s. Until then the reason is `awaiting_receipt`. A skipped
number behind another refusal on the same call is counted and not shown. `fallback` needs a fast router.

## Test

`the_receivers_disk_is_not_blamed_while_a_receipt_may_be_under_way` in `watch/findings.rs`;
`status::a_producer_is_not_blamed_for_the_requests_behind_a_refused_one` and `status::a_scheduled_mode_that_was_chosen_is_no_fallback` in
`crates/scree/tests/plain`.

## Cost

One new reason. A receiver that really cannot save is named up to a second later.

**Attacked.** Only by reading the code, which found nothing.
