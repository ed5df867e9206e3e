# W14: a read error that passed made intact messages "lost" until a restart

**Found by** the check of the promises.

## How it showed

One end's reads failed for 3 s, or its files were away that long, while only it had those messages. Readers got `DATA_LOSS` from then on, a refill never went on, and `only_one_copy` ended. The guide has a consumer skip what is lost, and lets the old disk go then.

## Cause

Damage was noted for the rest of the process's life, and the far end's word that it lacked something for the rest of the session.

## Fix

Damage to saved messages that nothing has mended is read again, after 1 s and then at doubling gaps of up to two minutes (`store/retries.rs`). From the first intact record on, the file counts again. A new item tells the far end to ask anew.
The receiver stops asking meanwhile, so for the first two minutes the sender prunes no more than it would for a receiver with holes.

## Test

`read_errors_that_pass_are_no_loss` in `recovery/losses.rs`, which failed without the fix. The finder's three cases pass with real processes.

## Cost

A new kind of item, in version 9. Lasting damage costs a scan of its segment every two minutes. While the errors last, the positions are still called lost, and after two minutes of them a sender with smaller limits than the receiver's prunes them.

## Sequels

A tester of the fix found two. **The sender pruned the only copy just after it had found it intact,** if the news was still on its way, since statuses overtake items (3 plays of 12).
It now keeps whatever it has denied and holds again, until it has given that. And damage that had long been mended passed for new when its segment was pruned, which held pruning up for a minute. Only segments that exist now count.
`a_sender_keeps_what_it_has_found_intact...` in `recovery/losses.rs` and `mended_damage_neither_holds_pruning_up...` in `recovery/scrubbing.rs` failed without those.

**Attacked.** Before the sequels, the finder's three cases passed, as did 100 s of read errors and four storms with 80 faults and 85,679 checked messages.

**Attacked.** After the sequels, the finder's case passed 6 of 6, and also with either or both ends restarted, with 110 s of errors and with the relay down for 135 s. Three storms with 85 faults gave no loss or wrong answer.
