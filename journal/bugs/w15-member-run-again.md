# W15: `scree member`, run again after a failure, leaves the endpoints out

**Found by** the review of 96a3072.

## How it showed

`member remove r2` failed part of the way. The second run named only `r2`, so an operator who followed it never took the relay out.

## Cause

A node was named if its charter differed from the one on file, and the failed run had already replaced the endpoints'.

## Fix

Before it changes anything, the command notes its serial in a file `unreported`, which it removes once it has printed its list. A run that
finds the file names every node whose charter is that new. If its own change is refused, as a second `unlink` is, it still finishes and
reports the earlier one.

## Test

`membership::a_change_that_failed_halfway_is_finished_and_reported_by_the_next_run` in `crates/scree/tests/plain`.

## Cost

One more file in the office's folder, while a command is unfinished.

**Attacked.** The script passes. By the code, a second `add` or `rekey` is refused for its key, and then finishes the first.

**Sequel,** found by a tester of operations: that second `add` printed the next free name before it was refused. The name is now printed only once the charters are issued. The test that adds a relay does so twice, and failed without that.

**Attacked.** An `add` was run twice, with a bad link, with a folder that could not be written, and with an output that was full. None printed a false `name:`, and each second run finished the first.
But the refusal still spoke of the key "of" the next free name. It now gives only the key, and the same test failed without that. After an `add` that failed halfway, the new name shows only among the charters to install.
