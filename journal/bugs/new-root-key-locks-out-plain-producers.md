# Plain producers were refused while the status was good

**Found by** an independent test of clients' records.

## How it showed

After the documented change of the root key, a sender group refused every call without a bookmark, and `scree status` exited with 0.

## Cause

New keys with a cold election look just like a replaced majority, so the refusal is right. But no finding told of it, nor of `unverifiable` and `forgotten` producers, nor of messages that were given up.

## Fix

Each is now a finding, and the guide has the missing step. The warning stands for five minutes after a refusal, and not for as long as the demand does: after a lost site the demand may have to stay for good, and the status would never be good again. The status shows the demand, and what was given up, in rows of their own.

`scree reinstate --at` used to report success before the order was even committed. It now waits for the leader that acts on it, and `scree group excuse` waits for the election.

## Test

`a_plain_producer_that_is_refused_is_a_warning_until_an_order_has_ended_that` and `messages_that_have_just_been_given_up_are_a_warning` in `crates/scree/tests/plain/verdicts.rs`.
