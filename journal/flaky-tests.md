# Tests that failed now and then

**In short.** One chance failure fails a whole run of CI. So the tests that use real time or real processes were read, and repeated on crowded cores. Five were at fault, and a sixth showed a bug in the Python client.
[The changes](changed-tests/flakes.md) are listed apart.

| test | how often | cause | cure |
|---|---|---|---|
| `thirty_hostile_neighbours_leave_a_relay_working_within_16_mib` | about one run in ten from a folder in memory, and 5 of 5 from a fresh copy on ext4 | it counted the debug program's pages | [it counts the release's](bugs/t1-mob-memory.md) |
| `no_damage_to_datagrams_changes_or_reorders_frames` | 4 of 14 runs took over 25 s, and one its whole minute | it waited on a connection that had fallen silent: see below | a virtual clock, and it replaces such a connection. 811 runs then took 3 to 16 s of their virtual minute |
| `a_confirmation_that_the_receiver_has_forgotten_is_repeated` | 2 of 15 | it passed only if the receiver died before the sender had its copy of the confirmation | the sender is down meanwhile |
| `test_nodes_keep_to_their_machines_which_pay_for_each_packet` | 2 of 4, on cores that other tests filled | nothing crossed the starved forwarders in 2 s, or the mesh never became healthy | the nodes are paused, and the flow waits for its first byte |
| `test_each_of_the_senders_threads_for_clients_is_missed_when_it_hangs_alone` | once, and not in 160 further runs | inferred: it stopped a thread 0.3 s after the start, which may have held a lock that others need | it first waits until each thread has answered |

Reading found none of them. The first had hidden because builds were kept in memory, where Linux maps a program in smaller pieces than on a disk.

## A wrong guess

The test of damaged datagrams was thought to take waits for a core for jitter. On a virtual clock it passed a hundred times, and later failed 15 times in 400.
In those a connection fell silent for 30 s or more. Mostly it was a new one that had none of its data acknowledged, and whose next probe QUIC had put off by 50 s.
Why its far end went deaf was not found; a lost end of the handshake is the guess. The mesh closes a connection that is silent for a quarter of a second, or up to 4 s after several closes, and the test had nobody who did.

## A hang at exit

`test_messages_out_of_order_are_not_yielded` once timed out after its program had printed its last words. With Python switching threads every microsecond, 35 of 525 such programs hung, all in the same place:
grpcio frees a call under that call's lock, and Python had stopped grpcio's thread while it held that. Any program could meet this if an exception still referred to a call.

| cure | |
|---|---|
| drop the call before raising | grpcio's own errors are the call, and programs keep them |
| have `close` wait for grpcio's thread | it needs private fields, and not every program closes |
| **never free the calls that are left at exit** | none of 508 hung. `test_a_program_exits_although...` holds the lock on purpose, and hung before |
