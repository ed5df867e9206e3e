# A program that was said to be killed worked on beside the standby

**Found by** an independent test that followed a review's leads. The ways out of the process group were known.

## How it showed

A program of another user overran `--time-limit`. The read said that it was killed and gave up the lease, and it acted after the standby.
So did anything under `timeout` or `setsid`, and any program whose warden had been killed before the read.

## Cause

The read sent SIGKILL to one process group, and never looked at the outcome or at the warden.

## Fix

The warden is now the program's parent, and both it and the read adopt orphans. So whichever outlives the other can find every descendant. The read kills them,
and keeps the lease and takes marks until none is left or no line is in hand. Children that the read had before the program are spared.

A kill of both, as by `pkill -9 scree`, left nobody who could act. Now the warden holds both ends of a pipe for each of the program's process groups, set to send that group SIGKILL when either end is closed.
The kernel closes them at the warden's death. The parent-death signal would reach only one child, and a third process would have the same name.

An independent test broke the first version: the kernel killed a step's group before the script's, which then printed the mark, in 18 of 25 kills. A parent's two descriptors now enclose
those of its descendants, so the parent dies first in either order of closing (`test_a_script_dies_before_its_step...`).

## What is left

Nobody may signal another user's program. And the warden looks for new process groups only every 100 ms, misses one whose leader has exited by then, and ties 128 at most.
A namespace of process ids would end them all, but takes privileges, and breaks `sudo`. A service manager that kills the whole control group covers it, and so does the fencing token.

## Test

`test_a_program_that_cannot_be_killed...`, `test_no_helper_works_on_after_the_read` in `tests/test_leases.py`. They failed without the fix.

## Cost

A program that a signal has ended shows as the exit status 128 plus that signal, as in a shell. The warden reads `/proc` ten times a second, and the command has one `unsafe` call.

An independent test found that no group was tied under a limit of fewer than 556 descriptors. The places now fit the limit. Only that test's script shows it.
