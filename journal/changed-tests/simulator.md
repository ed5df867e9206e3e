# Changed tests: the simulator

No test of 5d7c667 has a new bound, seed or workload. They run on the model of the transports, as before. Three in `peer/turns.rs` pass
`System::default()` to `Turns::new`. These in `sim/tests/machines.rs` changed while the prices were still being measured:

| old test | why | successor |
|---|---|---|
| `tunnels_that_pay_for_each_packet_hold_quic_back_and_not_tcp` | it held a guessed price that [a measurement refuted](../packet-cost-on-machines.md) | `rented_machines_stall_and_pay_for_each_datagram` |
| `the_real_endpoints_run_on_machines_too` | it wanted over one core at 200 messages a second, which came of a flat price for gRPC | the same faults and promises, with any use of cores |
| `threads_wait_once_the_cores_are_short...` | it relied on the same flat price | the same bounds, at 40,000 messages a second in place of 10,000 |
