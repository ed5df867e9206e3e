# `--exec` hung when its program asked on the terminal

**Found by** an independent test that followed a review's leads.

## How it showed

A program that asked for a password was stopped, and the read waited without a word.

## Cause

The program has a process group of its own, so it is a job in the background.

## Fix

The warden sees why it has stopped, lends it the terminal if the read has that, and takes it back at the exit or at Ctrl-Z. The read also says when its program is stopped.

## Test

`test_a_program_may_ask_on_the_terminal_which_then_goes_back` in `tests/test_leases.py`. It failed without the fix.
A first version woke the program at once after Ctrl-Z, and that took the shell's input. `test_ctrl_z_at_such_a_question_stops_the_whole_job` plays that.

## Cost

While the program has the terminal, Ctrl-C goes to it alone.
