# A stale mapping in a NAT kept a link on TCP

**Found by** an independent test of addresses.

**How it showed.** A relay behind a forwarded port came back at another inner address. The link moved to TCP, and stayed there.

**Cause.** It tried QUIC from the same port at least every 64 s, and Linux keeps a flow for 120 s after each packet. The [earlier fix](../shedding-floods.md#stale-state-in-a-nat) took spare ports only without TCP.

**Fix.** From the sixth silent dial on, every second one of a link that is on TCP leaves from a spare port. That holds whatever a NAT or firewall has decided, and however long it remembers.
Dials in an outage keep to the node's own port, or half of all links would come back on sockets of their own.

**Test.** `a_link_on_tcp_gets_back_to_quic_although_a_nat_has_a_stale_mapping_for_its_port`. The bug's script was back on QUIC after 133 s.
