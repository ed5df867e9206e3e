# C6: replayed packets cost a relay two signatures each while its budget was full

**Found by** a developer, while working on a related bug.

## How it showed

It was suspected from reading, and the test below confirmed it.

## Cause

A relay knew a timed packet for a repeat only while it held it. One that had made way in the guarantee's budget was forgotten. So each replay was verified, signed for, booked and dropped again.

## Fix

A relay remembers the latest 65,536 to 131,072 packets that have made way, until it holds no timed packet at all. A replay gets the answer of any repeat, with no signature.
A neighbour that has more dropped packets than that, all within their timetables, can still replay them in a ring.

## Test

`a_packet_that_has_made_way_is_not_signed_for_again` in `fuzz/src/relay/tests.rs`. It failed without the fix.

## Cost

Up to 4 MB, by reckoning, and only once the budget has been full.

**Attacked.** A giver replayed its latest 300 packets to a real relay with a budget of 400 KB. None of 282,000 replays was signed for again, and at c69c06f 86,786 of 222,000 were. A ring of over 65,536 packets was not tried.
