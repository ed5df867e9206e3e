# W12: a signal ended `send` without its name

**Found by** the review of 96a3072.

## How it showed

SIGTERM or SIGHUP ended `scree send` with a message accepted and nothing printed. The run could not be resumed, and to repeat it doubled messages.
With standard error on a full disk it saved all, aborted and wrote no receipt. At the other endpoint's port, `send` and `read` gave a blank reason.

## Cause

The name was printed only at the end, and only Ctrl-C was caught. `eprintln!` panics when it cannot write. gRPC has no words for a missing service.

## Fix

`send` prints its name before it sends anything, which also covers SIGKILL, and leaves SIGHUP to `nohup`. SIGTERM fails the run as Ctrl-C does.
`send` and `read` go on when they cannot print to standard error. A missing service is put into words, in Python too.

## Test

In `plain/sending.rs`: `a_run_that_is_ended_by_a_signal_can_be_resumed`, `a_run_that_cannot_print_still_writes_its_receipt` and `the_other_endpoints_port_is_called_that`.

## Cost

One more line on standard error in each run.

**Attacked.** The script passes, and a reading found no way to send before the name is printed.
