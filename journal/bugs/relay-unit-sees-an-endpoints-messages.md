# A relay could read the messages of an endpoint on its machine

**Found** by an independent test of the keys and the deployment, with an endpoint that was installed after the relay had started.

**Cause.** The unit hid `/var/lib/scree` if it existed at the start, and no other data folder. All nodes share a user.

**Fix.** The relay's root is empty but for the programs and its own two folders. A user of its own would have needed new owners for every installed relay's files, and for all that `scree install` writes.

**Cost.** A relay's file outside its folder needs a drop-in. A relay can still signal an endpoint on its machine.

**Tests.** `test_a_relay_finds_no_file_of_an_endpoint_that_comes_to_its_machine`, `test_a_relays_unit_shows_it_only_what_it_lists`.
