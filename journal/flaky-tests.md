# Tests that failed now and then

**In short.** One chance failure fails a whole run of CI. So the tests that use real time or real processes were read, and repeated on crowded cores. Four were at fault.
[The changes](changed-tests/flakes.md) are listed apart.

| test | how often | cause | cure |
|---|---|---|---|
| `thirty_hostile_neighbours_leave_a_relay_working_within_16_mib` | about one run in ten from a folder in memory, and 5 of 5 from a fresh copy on ext4 | it counted the debug program's pages | [it counts the release's](bugs/t1-mob-memory.md) |
| `no_damage_to_datagrams_changes_or_reorders_frames` | 4 of 14 runs took over 25 s, and one its whole minute | waits for a core passed for jitter | a virtual clock. A hundred runs took 0.14 to 0.66 s |
| `test_nodes_keep_to_their_machines_which_pay_for_each_packet` | 2 of 4, on cores that other tests filled | nothing crossed the starved forwarders in 2 s, or the mesh never became healthy | the nodes are paused, and the flow waits for its first byte |
| `test_each_of_the_senders_threads_for_clients_is_missed_when_it_hangs_alone` | once, and not in 160 further runs | inferred: it stopped a thread 0.3 s after the start, which may have held a lock that others need | it first waits until each thread has answered |

Reading found none of them. The first had hidden because builds were kept in memory, where Linux maps a program in smaller pieces than on a disk.
