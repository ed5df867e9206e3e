# Spoofed datagrams and copied passes (K43, K44; partly fixed)

**Found by** reading.

## Spoofed pieces

**How it showed.** A node keeps 27 groups of datagrams open, and the oldest of the greediest address made way. So 27 forged headers between two pieces of a packet, sent from a neighbour's address, cost that packet.
At 25 Mbit/s that takes some 5,000 short datagrams a second, and no sight of the link.

**Fix.** First go the groups whose numbers are over 512 from that of the latest packet that named a session. A forger who cannot see the link has to send 64 times as many, which is a flood like any other.

**Test.** `forged_pieces_between_those_of_a_packet_do_not_push_it_out` in `crates/net/src/quic/tests/mod.rs`.

## What no node can mend

- **A flood** fills the line before the node sees it. A tag on each datagram would not change that. It would save the time for mending that a spoofer can still use up, at the price of a new format and a hash for each datagram.
- **An eavesdropper** can copy a link's pass and use up its handshakes. A pass that changes would stop that. But whoever can read a link and send on it can also reset each TCP connection, and close each QUIC handshake,
  whose first keys are public. To the protocol that link is down, which the adversary may bring about anyway.
- **A thief of a key and its cookie** is the neighbour in all but address until the cookie is replaced, within 30 s. Packets go only to the address, so that costs time and nothing else.

## Later attempts

**A tag on each datagram.** [A prototype](../patches/tags-on-datagrams.patch) puts 8 bytes of keyed BLAKE3 behind each piece. Every release ignores what is there, so a node could send tags at once, and demand them of a neighbour whose handshake says that it has them.
It keeps a forged symbol out of its packet. But a full packet's tags take 77 µs at each end of each link, where putting it together takes 4. That is a core for each 6 Gbit/s sent or received, and each tag hides the [quiet mark](../../crates/net/src/quic/quiet.rs).
It was not joined to the sessions, and the negotiation was not built. Next: tags only while a link's packets fail to open, and with a cheaper function.

**The shared port.** A relay has two sockets on its port, for which it allows sharing. These were tried on bare sockets under Linux 7.3:

| Attempt | Outcome |
|---|---|
| Forbid sharing again once both are bound | The kernel goes by one socket's flag both to refuse a third and to steer datagrams. So it is shared, or quiet datagrams wake the relay. |
| Bind a third as a guard, connect it to itself, and forbid sharing there | It works on one IPv4 address. On IPv6 and on `0.0.0.0` another program still gets in. |

Such a program can also read the relay's key, or kill it.

**Passes that change** were not built. A relay may have any clock and keeps no count on disk, so after a restart it could not tell an old pass from a new one without a further round trip.

These are expected to fail: `a_forged_repair_symbol_spoils_no_packet`, `an_eavesdropper_that_repeats_a_call_keeps_no_neighbour_out` and `and_to_a_program_of_the_same_user_that_asks_to_share_it`, all in `crates/net`.
