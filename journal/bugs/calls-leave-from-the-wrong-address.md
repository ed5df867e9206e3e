# Calls left from an address that got no answer (K34, K36)

**Found by** reading, in [the work on addresses](../addresses.md), and now shown on real processes.

**How it showed.** A relay that listens on `0.0.0.0` called from the address that its routes chose, and a firewall that admits only the charter's shut it out. With `--links quic`, a neighbour that had no route to `listen` was never reached.

**Cause.** A charter lacks the node's own address, and only TCP tried a second source.

**Fix.** On both transports, dials that meet silence go round three sources (`Origin` in `peer/address.rs`): the listener's, the one at which a neighbour has last called with its pass, and the routes' choice.
QUIC tries the last only where there is no TCP, since it takes a further socket.
An independent test of that fix found that the calls which carry the membership log had been left out, so that no change crossed such a relay. They now do the same.

**What is left.** A wildcard listener that nobody has called cannot know its address. Putting it into the charter would change a signed format that earlier relays read. Such a node must name the address in `listen`.

**Test.** `test_a_wildcard_listener_calls_from_the_address_at_which_it_is_called` and `test_a_node_calls_from_another_address_where_its_own_gets_no_answer` in `tests/test_addresses.py`.
