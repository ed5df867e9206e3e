# W10, sequel: a `scree read` that was stopped left half a command in its pipe

**Found by** a tester of the clients.

## How it showed

The consumer was slow, and `scree read` got SIGTERM, SIGINT or SIGKILL. The consumer's last line had a true mark and half a payload. It applied that, and resumed after it.

## Cause

A write to a full pipe waits with a part of it written, unless it has at most 4 KiB.

## Fix

Each write is of whole lines, and either that short or made to a pipe that is sure to hold it (`cli/whole_lines.rs`). A longer line waits for that, and has the pipe grown if need be.

No such rule exists for a file or a socket, or for a pipe that the kernel refuses to grow. There the missing newline is the sign, as [the guide](../../docs/running.md) now says.

## Test

`a_read_that_is_killed_at_a_full_pipe_leaves_only_whole_lines` in `plain/reading.rs` failed without the fix. The tester's script passes.

## Cost

Writes of 4 KiB in place of 64 where the pipe is nearly half full. The figures are below.

**Attacked.** 150 kills cut no line, with messages of up to 64 KiB and pipes that were plain, of one page or non-blocking. A socket had 13 cuts in 50. Messages of 1 KB took 1.7 to 1.9 µs of CPU each, against 1.2 to 1.5 before, and those of 8 KB about twice what they did. A line over 4 KiB waits even at a pipe with room, for 9% of a core, so a parent that reads only after the exit now hangs on 15 KB.

That was a first version, which waited for an empty pipe. A long line now waits only for room, and looks for it less and less often (`a_few_long_lines_need_not_be_read_before_the_command_ends`, which failed before).

**Attacked.** At 17df709, 400 kills cut no line, with lines around each size that matters, and pipes that were plain, of one page, of 1 MiB or non-blocking. A stalled consumer cost under 1% of a core, and 15 KB no longer wait.
