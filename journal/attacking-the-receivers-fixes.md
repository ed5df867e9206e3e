# Attacking the receiver's fixes

An independent test tried to break `scree read`, the gateways, parity, retention, the upgrade and the Python client on real processes.
It lost no message, and was served no wrong one. It found ten faults, and nine are mended.

## What broke

Names without a path are in `tests/test_pipelines.py`. Each fault was seen before its fix.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| After SIGTERM or Ctrl-C, the program of `--exec` worked on beside the standby | The read died, and no signal reaches the program's group | It is passed on, and the lease lasts until the exit | `test_a_signal_reaches_the_program...` |
| A dead program kept its lease for good | The read waited for the end of its output, which a helper had open | The exit counts too | `test_a_program_that_dies_ends_the_lease...` |
| `--time-limit` never ended a hung program that gets heartbeats, or one that outlasts its input | Each withdrawal began the time anew | It runs while anything waits for the program | `test_heartbeats_do_not_put_off...`, `test_that_limit_ends...` |
| A lone `--exec` gateway, and a lone pipeline, each got a command twice at a restart of the receiver | The library repeats a batch after a lapse, and that raced a confirmation through another client | See below | `test_a_restart_of_the_receiver_gives_a_lone_gateway...` |
| After `2>&1` an expired line was read as fresh | It filled its page, so a warning blocked the thread that takes lines back | Such a pipe has spare room | `test_a_line_is_taken_back_though...` |
| Groups were overruled onto a longer backup of an abandoned history, and the status named no rollback. 0.5.0 does the same | The labels counted only beyond the log's end | The status names what they have seen and the log lacks. Readers were already refused | `the_status_names_what_a_longer_backup...` in `trial/tests/groups/gateways.rs` |
| A bookmark of 2^64 - 1 aborted Python | An overflow under a lock | It is refused | `test_a_bookmark_at_the_last_number...` in `tests/test_client.py` |
| `unsaved_bytes_max=1e6` no longer worked | Rust takes only integers | It is converted | `test_a_producers_limits...`, there too |
| **Open:** a closed Python client holds two file descriptors while it or a ticket is referenced | It keeps its runtime's handle | | `test_the_ticket_of_a_closed_producer...`, there too |

**The repeat after a lapse** guards against a restored receiver that has forgotten a dead successor. `scree read` had that guard only under a backlog, since it asks
for more while its program works on a batch's last line. And a program that printed the mark undid it. The duplicate took only a clean restart. So `scree read`
keeps its place as in 0.5.0, and shares [that limit](bugs/restored-receiver-has-two-holders.md). A wait for the confirmation was not built, since nothing bounds a command's time.
A library's program that confirms seldom still gets the repeat.

## What held

| Attack | Size | Check |
|---|---|---|
| Gateways on `--exec`, with and without `--batch` and heartbeats, and on Python. Nodes were killed, stopped, paused, cut off or given an empty disk, and gateways killed, stopped or paused | 7 runs of about a minute, with 142 faults and 12,000 commands. Single ends and groups of three or five, with and without TLS | Each act had the right payload, none was skipped, and none came again after its confirmation. One run, before the fix, had the lone gateway's repeat |
| Restores of one end's folders or the receiver's machine, rollbacks, and planned and unplanned moves, with an operator who does what each refusal says | Runs of up to 200 s: 3 at single ends, and 2 at groups, where an earlier one found the silent rollback | The gateway's store equalled the stream after each step. No planned move was refused |
| Rot at a file's start, middle and end, a cut file, added bytes, and rot in the parity too, on every disk at once, running or stopped | Single ends and groups | Every message was read |
| Parity destroyed, cut, removed or swapped, and then rot. An abandoned history's parity beside restored files. Rot and the other end's lost disk | The same, but the lost disk only for single ends | The same |
| A full disk under load, with a kill | A single receiver | Parity gave way, and came back |
| `keep_seconds = 1` with unconfirmed and unsaved messages, and then kills and lost disks with an empty log | Single ends and groups | Nothing was pruned early, no file kept a pruned message's bytes, and marks still worked |
| Messages that are set aside, under that limit, with a kill | A single sender | They stayed, and the status named them |
| A folder of 96a3072 with a gap, under that limit, with a kill and the loss of the receiver's disk | Single ends | The unproven files stayed, and wrong ranges were refused |
| A running mesh of each of the five releases, upgraded node by node, then rot in every file and a lost disk | Single ends, or groups for 0.4.0 and 0.5.0. 0.5.0 also under its own clients' load, and with kills in the first start | The stream was whole. It waits while the endpoints' versions differ |
| About 70 uses and misuses of the Python client, with threads, a pool of forks and exits under load | Both packages | The same outcomes, but for the rows above and some errors' words and types |
| The two examples of 0.5.0's manual, with consumers killed and frozen, and both ends killed | 480 commands | Each was carried out once, in order |
| A reader's lag after kills and lost disks | Single ends | It never went back, and the status was never good |

Unproven files that the limits have passed are refused as "no longer kept" by a receiver on a new disk, and vouching does not bring them back to it.

## Not tried

Restores and rot at groups of five, power cuts, read errors, vouching at a group, the rated load, and Python from a wheel.
