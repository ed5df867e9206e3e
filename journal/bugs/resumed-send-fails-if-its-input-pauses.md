# A resumed send failed if its input paused

- **Found by** an independent test of the clients.
- **How it showed.** After pruning, `scree send --resume --positions` failed if its input paused for over 10 s among the repeats. Nothing was lost.
- **Cause.** [An earlier fix](bookmark-resume-fails-after-pruning.md) took such a pause for a program that waits for a ticket.
- **Fix.** A resumed send bears a pause for as long as its `--patience`.
- **Test.** `test_a_resumed_send_bears_a_pause_in_its_input_after_pruning` in `tests/test_obstacles.py` failed without the fix.
- **Cost.** A program that does wait for such a position hears of the failure after 60 s, in place of 10.
