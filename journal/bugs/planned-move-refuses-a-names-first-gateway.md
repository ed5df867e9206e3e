# A planned move refused a name's first gateway

**Found by** an independent test of the operator's procedures.

**How it showed.** After an evacuation, the first exclusive reader was told that the site had been lost.

**Cause.** The receiver left its records with the sender only if some name had had a lease.

**Fix.** It leaves them whenever there are named readers.

**Test.** `the_first_holder_of_a_name_goes_on_after_a_planned_move` in `recovery/leases.rs`.

**Cost.** Such a receiver takes a round trip longer to stop.
