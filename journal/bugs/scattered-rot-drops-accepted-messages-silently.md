# Scattered rot dropped accepted messages silently

**Found by** an independent test of the groups.

**How it showed.** Each of a sender's three disks had four bad bytes in a different part of the backlog, and all restarted.
About 5,900 of 10,010 accepted messages arrived, and the status was good.

**Cause.** Each start deleted all that followed its damage, and no finding said so.

**Fix.** A start [sets those batches aside](../setting-aside.md), and also keeps them in memory. The member then gives a cold
candidate with a longer log no vote before it has asked that one for the gap. It takes the answer only if the digests lead to its own
next entry, so it gets back a log that it has had, and the rules of elections stay as they were.

**Test.** `members_that_are_each_damaged_elsewhere_lose_nothing` and
`what_follows_a_batch_that_is_damaged_everywhere_is_kept_and_reported`, in `testing/trial/tests/groups/wrong_folders.rs`.

**Since.** That left three cases, and [the exchange was turned round](rot-beside-a-laggard-drops-accepted-messages.md).
