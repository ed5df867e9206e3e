# An order that came before its stop

`going_back_to_an_old_senders_folder_brings_back_all_that_it_had_saved` overruled the receiver in the very step in which the *sender* showed the stop.
The receiver had yet to hear of it, so that passed only by [a bug](../bugs/any-overrule-lifts-the-stop-for-a-log-too-old.md). It now waits until the
receiver shows the same stop. Its cases and what it demands are unchanged.

Three more tests had the order for a restart give up messages that no stop had named, which was [a bug](../bugs/order-for-a-restart-drops-messages.md) too.
Each now demands the second stop as well, overrules it, and keeps all its other demands: `such_a_history_is_taken_only_on_purpose...`,
`a_rollback_names_what_a_dead_backlog_replaces...` and `an_overruled_sender_drops_its_unsaved_batches...`.

A second reader found the first as strict as before, and the other three stricter.
