# N15: a displaced receiver named a false end, once the sender had lost its anchor

**Found by** the check of the promises.

## How it showed

A standby receiver took over, saved 50 messages and died. The sender restarted on its current folder, without its anchor. The first receiver, which had run on, then ended a read at 10 of 60 messages, with no error.

## Cause

Only anchors could show a receiver's folder to be old, and neither of the two had seen the standby's generation. So the receiver kept the end that an earlier session had given it.

## Fix

A current receiver's folder joins each generation before the sender's does. So one that is behind the sender's folder is old too (`Lineage::lags`).

## Test

`a_displaced_receiver_names_no_early_end_to_a_sender_that_has_lost_its_anchor` in `recovery/standbys.rs` failed without the fix. The model of the anchors has the new rule.

## Cost

None.

**Attacked.** With real processes each read had all 60 messages, also after two starts of the sender, and with the receiver's anchor gone too.
