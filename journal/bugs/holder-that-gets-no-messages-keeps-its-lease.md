# A holder that could get no messages kept its lease

- **Found by** an independent test of the clients.
- **How it showed.** Behind an MTU black hole its reads died, and the standby never took over. That was new with the connection for short calls.
- **Cause.** Renewals are small and got through, and so did the grant of each new read.
- **Fix.** A reader stops renewing when its read fails. If two leases in a row end without a message, it stays away for a little longer than a lease.
- **Test.** `test_a_holder_whose_reads_die_lets_the_standby_take_over` in `tests/test_handovers.py`.
- **Cost.** On an idle stream, a gateway can be up to 2 s later back from every second outage, and the standby may take over then.
