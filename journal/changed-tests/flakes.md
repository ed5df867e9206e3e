# Tests that changed because they failed now and then

[The hunt](../flaky-tests.md) has the runs.

| test | why | successor |
|---|---|---|
| `no_damage_to_datagrams_changes_or_reorders_frames` | 4 runs in 100 waited out their minute on a silent connection | the same damage, seed, frames and checks, on a virtual clock that moves by 1 to 99 µs a turn. Its minute is now on that clock. **Kinder** in that it replaces a connection that brings nothing for 2 s, as the mesh does. Its subject, that no frame is changed or reordered, is judged as before |
| `a_confirmation_that_the_receiver_has_forgotten_is_repeated` | the sender could get its copy of the bare confirmation in time, and rightly gave it back | the same checks. The sender is down while that confirmation is made |
| the three `mob` tests | their peak counted the pages of the debug program, which depend on the kernel's cache of files | the same mobs and limits. The relay's own peak counts as before, and the program as 10 MiB, which is more than the release maps. **Kinder** by the 1.4 to 2.4 MiB that the debug program had beyond that, and the growth of the program no longer shows. When the limit was set, that program had 10.2 MiB |
| the plain flows in `test_kernel_network.py` | one read nothing in its 2 s, on machines that were built to be short of CPU | unchanged. The lab's flow now waits up to 10 s more for its first byte, and that time counts in the rate |
| `test_nodes_keep_to_their_machines_which_pay_for_each_packet` | its fixture waited for a healthy mesh, which on a shared core at 1 ms a packet can take over a minute | the same three checks of the rig, with the nodes paused. **It no longer waits for that health,** which depended on the machine |
| `test_each_of_the_senders_threads_for_clients_is_missed_when_it_hangs_alone` | it could stop a thread that was still starting | the same, once each thread has answered |
| the line with `--confirm-as` in `storage.rs` | the option, which only printed a hint, is gone | it demands that the option is refused as unknown |
| `recovery/standbys.rs` | it had 1,255 lines | the same tests, in `standbys/{senders,old_copies,fences}.rs` |
| `a_reader_does_not_go_on_in_a_history_that_was_rolled_back` | the warning that it looks for was reworded | the same, with the new words |
| that test, and one each in `draining.rs` and `access.rs` | they read the log at once, though a thread of its own writes it | they wait for the same line |

`procedures::disasters::saved_messages_lost` failed in 3 of about 33 plays at single ends. It took a file away before the first checkpoint had
passed it, and a hole there stops the stream by design. It now waits for that checkpoint, as `status.rs` does. No assertion has changed.
