# A frozen standby got a whole lease

- **Found by** an independent test of the clients.
- **How it showed.** A takeover took 2.8 s.
- **Cause.** Any open call got 1.5 s.
- **Fix.** A grant that is not renewed in 400 ms passes on. The next is whole, so distant readers get their turn.
- **Test.** `crates/endpoint/src/leases.rs::a_frozen_standby_is_passed_over_soon_but_a_distant_one_gets_its_turn`
- **Cost.** A second frozen standby still costs 1.5 s.
