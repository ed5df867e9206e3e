# Changed tests: the simulator

The new transports gave no test of 5d7c667 a new bound, seed or workload. They run on the model of the transports, as before. Three in `peer/turns.rs` pass
`System::default()` to `Turns::new`. These in `sim/tests/machines.rs` changed while the prices were still being measured:

| old test | why | successor |
|---|---|---|
| `tunnels_that_pay_for_each_packet_hold_quic_back_and_not_tcp` | it held a guessed price that [a measurement refuted](../packet-cost-on-machines.md) | `rented_machines_stall_and_pay_for_each_datagram` |
| `the_real_endpoints_run_on_machines_too` | it wanted over one core at 200 messages a second, which came of a flat price for gRPC | the same faults and promises, with any use of cores |
| `threads_wait_once_the_cores_are_short...` | it relied on the same flat price | the same bounds, at 40,000 messages a second in place of 10,000 |

These changed with the new rules of admission and the ring. [The causes](../backlogs-on-narrow-paths.md).

| old test | why | successor |
|---|---|---|
| `a_sender_that_loses_its_disk_among_scapegoats_goes_on` | it took the share from producers' answers. The backlog now outlasts the disk, and a sender gives none until that is saved | the same run, window and bounds, by what is output. Producers must also hear of all that was accepted by the time that a third of the path carries it. The old check is `its_producers_hear_what_is_saved_before_the_backlog_is_through`, which is **expected to fail**. So this is **not as strict**, and marks a regression |
| `the_handshake_takes_one_flood_for_each_step` | a stream's first session has a fourth step | exactly four then, and exactly three after both ends restart |
| `a_path_of_twelve_seconds_is_soon_used_behind_a_lent_cumulative_ack`, an expected failure | seed 1 now gets 74%, and seeds 2 to 12 still get 1 to 2% | the same on seeds 1 to 4, all of which must hold |
