# Q41: a long attack left the router one lane

**Found by** the soak of 0.6.0.

## How it showed

Under `field`, some 500 of 600 relays were excluded after 13 minutes. The p99 reached 2.9 s, and the ends' memory tripled with their backlogs.

## Cause

An exclusion barred a relay from every lane but the first, and terms double while corruption moves on. So most blocks had no parity.

## Fix

An exclusion is only a price. A fresh conviction has all of it, and old ones share it. [The journal](../long-attack.md) has the options and their figures.

## Test

`testing/sim/tests/aged.rs`. After 15 minutes, a day and a month the p99 was 293, 113 and 107 ms beyond the round trip, and is now 22, 17 and 23.
`once_all_relays_are_excluded_only_fresh_convictions_and_deaths_count_against_their_paths` guards the status.

## Cost

While many relays are excluded, one whose conviction is over 30 s old carries data again, and may lose some before it is found out anew.
