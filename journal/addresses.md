# Addresses and small MTUs

Bug reports of similar systems were replayed on three hosts round a router, each a network namespace. Three stopped the stream: a tunnel of MTU 1,420 with ICMP
filtered, a relay on its host's second address behind firewalls, and QUIC between families. Reading the libraries gave two more: a wildcard listener answered from
the wrong address, and every error of `sendmsg` was thrown away. `tests/test_addresses.py` now plays the kind: 12 of its 21 tests fail on 5d7c667.

## The black hole

Only the last option was built. The others fell by reasoning.

| option | why not |
|---|---|
| Move a stalled link to QUIC | It fails where UDP is blocked too, and with `--links tcp`. It adds to rules for moving links that are to be deleted. |
| Clear TCP's don't-fragment bit | Nothing for IPv6, or for a device that drops without fragmenting. |
| Always clamp segments to 1,220 bytes | The least code, and 1% of an Ethernet link. But seven times the packets with jumbo frames, on hosts that pay for each. |
| `tcp_mtu_probing` | It is the right mechanism, but a setting of the host, with no socket option. |
| **Clamp the next dial after a stall** | Chosen. `TCP_MAXSEG` goes into the SYN, so it binds both directions. |

The first design remembered the smaller size for ten minutes, as RFC 4821 does. But an outage that hits a young connection looks the same in `TCP_INFO`, and where
links flap every few seconds they would all drift to 536 bytes. So nothing is remembered: the size depends only on the stalls in a row just before. The price is one
stall for each new connection over a real black hole. With the start of the mesh included, 200 messages took about 1 s at an MTU of 1,420 or 1,280, and 3 s at 576.
On flapping links that lose 0.1% and have no black hole, 7 of 269 connections that were given up passed for one. Under 1% of the sockets that were sampled had 1,220 bytes, and none 536.
On busy cores, ten runs at 576 with `--links tcp` took 4 to 44 s, and half of them over 12. The cause was not traced. Any reset that does not look like a black hole starts the count again.

**[Since mended](bugs/black-holes-and-small-segments.md):** the size lasted as long as its connection. After 10 s of a policer of 20 KB/s, the connection that carried the stream had 536 bytes. After 10 s of 40% loss three of four had 1,220,
and after a full outage none was small (one run each). A mend would dial with full segments now and then, and give up the small connection only once that one has carried some.

QUIC's datagrams are 1,235 bytes over IPv4, and their size is part of the parity's format. Below that they are now fragmented. If such a path also drops
silently, QUIC's handshake fails, and the link stays on TCP. With `--links quic` it does not work.

## Source addresses

A table of "the address at which each remote last called us", inside the socket, would have spared the `Datagrams` trait a change. It is wrong: two neighbours
each dial the other, so one remote has two connections, which can have different local addresses. quinn keeps one for each connection, so it is passed through.

A bind before `connect` reserves a port for each connection, which 600 relays on one host would exhaust. `IP_BIND_ADDRESS_NO_PORT` avoids that.
A wildcard listener cannot call from its charter's address, since a charter has only the neighbours' addresses.

A relay between two networks may listen on an address to which one neighbour has no route. At 5d7c667 its own calls over TCP left from the other address, and opened the link. Calls from `listen` got no answer, and the stream stopped.
So every third dial in a row that meets silence leaves its source to the routes. A refusal ends the run, so a neighbour that is restarting still sees only `listen`. QUIC never worked there, and is unchanged.

## Failures to send

A full socket now makes datagrams wait. With a send buffer of 20 KB before a local queue of 50 Mbit/s, 30,000 messages took 12.8 s before and 6.1 s after
(one run each; with a buffer that never fills, 6.0 s). An error such as a missing route ends the connection, as it would a TCP dial, so that it raises no parity.
A refusal by the host's firewall is logged and does not end it: a policer refuses single datagrams, and each would cost a handshake.
