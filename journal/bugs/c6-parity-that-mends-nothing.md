# C6, sequel: parity that mends nothing filled a relay's thread

## How it showed

A tester of the transport found it. One neighbour repeated a datagram of 8 bytes 120,000 times a second. The relay took 81 and 93% of a core, and the median wait of a stream over TCP rose from 13 ms to over 230.
It came with [the extra checks](g9-lossy-links.md).

## Cause

Some choices of extra checks mend nothing. Their group stays open, and its equations were solved anew for each datagram, repeats too. Nobody was charged for any mending.

## Fix

1. A group is tried again only if a new piece or check has come.
2. The thread's time for an address's datagrams is measured, and the next session of that address to have a turn pays it (`quic/mod.rs`).
3. While an address owes 2 ms, its extra checks are ignored. A stranger's always are. The usual two never fail to mend, and cost what they did before.

The same attack now leaves the wait at 25 ms and the relay at 50% of a core, as does its control, with one check fewer (24 ms, 50%). One run, of a development build on crowded cores.

## Test

`a_repeat_does_not_have_the_equations_solved_again` and `only_a_source_that_pays_has_its_extra_checks_used` in `quic/parity.rs`, and
`the_time_that_mending_takes_is_bounded_and_counts_towards_a_sessions_next_turn` in `quic/tests/hostile.rs`. Each failed without its fix.

## Cost

Two looks at the thread's clock for each batch of datagrams, which was not measured. Whoever can forge a neighbour's address can run up that neighbour's debt of time.
A flood of datagrams still takes the time to read them.

**Attacked.** At 17df709 the first attack cost the relay 40% of a core, and its control 43%. A link that loses a tenth carried 2,900 messages a second with the same waits as at c5cdbcb.
Datagrams of 8 bytes that each open a new group still cost 1 to 2 µs each, as before, also while their address is overdrawn. At 480,000 a second the relay took 73% of a core, and a stream of 5,000 messages a second kept its waits. One run each.
