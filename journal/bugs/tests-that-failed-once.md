# Six tests that failed once each

## Five procedures, on a stalled disk

Each gave up after 60 s of waiting for a good status. They failed in two spells of one full run, on a disk that other jobs shared. In each spell the nodes of all running tests reported hanging writes, of up to 17 s,
every few seconds until the tests gave up. So the status was true, and neither it nor the tests were changed. None had seen a lost or wrong message, and all five passed in the later full runs.

A longer wait, or folders in memory, would hide a real stall as well. The logs end in the stall, so they do not show how soon the ends would have recovered.

## `going_back_to_a_senders_folder_of_format_2_cuts_nothing`

It failed again in 1 of 24 runs on busy cores: "this end has no stop c3bfbb37 to overrule". It killed the receiver as soon as the *sender* showed the stop, and so at times before the receiver had heard of it.
Refusing an order for a stop that an end has never had [is right](any-overrule-lifts-the-stop-for-a-log-too-old.md), so the test was wrong, as [another had been](../changed-tests/order-before-the-stop.md).
It now waits until the receiver's status advises the same order. All its steps and demands are kept.
