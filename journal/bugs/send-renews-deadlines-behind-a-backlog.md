# `scree send` renewed deadlines behind a backlog

**Found** by an independent test of the clients. After an outage of 15 s at the full rate, about 1,600 commands that were valid for 2 s arrived fresh, 12 s late.

**Cause.** `send` watched its input only until the sender had first answered. Later, a line in the pipe or in the buffer was stamped when it was parsed, which waits for room.
A pause of the process had the same effect.

**Fix.** With `--valid-for`, the input is looked at every 10 ms for the whole run, and a line counts from when it was first seen. After a gap of over 250 ms between looks, it counts from before that gap.

**Left.** A write that blocks on a full pipe has not entered the input, and `send` cannot know of it. A program that can be pushed back sets its deadlines through a library.

**Test.** `test_a_deadline_counts_while_its_line_waits_in_the_pipe`, for an outage and a pause.
