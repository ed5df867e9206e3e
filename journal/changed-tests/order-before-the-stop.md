# An order that came before its stop

`going_back_to_an_old_senders_folder_brings_back_all_that_it_had_saved` overruled the receiver in the very step in which the *sender* showed the stop.
The receiver had yet to hear of it, so that passed only by [a bug](../bugs/any-overrule-lifts-the-stop-for-a-log-too-old.md). It now waits until the
receiver shows the same stop. Its cases and what it demands are unchanged.
