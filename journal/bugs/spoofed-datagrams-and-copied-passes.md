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
