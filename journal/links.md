# Links: one thread, TCP and rustls

**In short.** A relay is one of hundreds on its machine, and a command crosses about six. So a hop has to be cheap in
time and in memory, and a link that was silent has to be back in use at once. A relay is therefore one thread, with an
event loop on mio and TLS from rustls. With nothing queued, a hop takes 39 to 76 µs.

**Since then.** Links [ask for CUBIC](many-machines.md#what-the-machines-showed) rather than take the system's default,
and lossy ones [move to QUIC](lossy-links.md). Calls no longer cross: [each end dials its own connection](stolen-links.md).

## The loop

Tokio's timers and `epoll_wait` both round to a millisecond, which is half the gap between two packets. The loop is mio
with a timerfd, set only when the new deadline is sooner than the one it has. I did not build a Tokio version.

`cargo bench -p scree-net` passes frames round a ring of six loops. One run, on a nearly idle 32-core virtual machine:

| frame | frames in the ring | wall time a hop | CPU a hop |
|---|---|---|---|
| 200 B | 1 | 39 µs | 30 µs |
| 20 KB | 1 | 50 µs | 40 µs |
| 80 KB | 1 | 76 µs | 70 µs |
| 80 KB | 24 | 330 µs | 62 µs |

So half of what a full packet's hop costs is paid by any frame, however small. An idle relay was not scheduled once in
three seconds. It had 7.4 MiB resident, of which 6.5 are the program's and libc's shared pages.

Three things looked promising and were left alone:

- **Copies.** rustls copies a received byte three times, and `memmove` was 15% of the relays' CPU on `calm`, the lab's
  own copies included. Its unbuffered API saves one copy. Saving all would take a record layer of our own.
- **The allocator.** Raising glibc's trim threshold took the last row from 62 to 51 µs, and changed no other. It helps
  only a relay that is already backlogged.
- **Congestion control.** I guessed that BBR's pacing was smearing packets on loopback. It was not: the pacing rates
  were above 80 Gbit/s. Two alternate runs each on `calm` gave p99 38 and 42 ms with BBR, 75 and 99 ms with CUBIC, but
  on a machine so busy that I would not credit the gap. Links use the system's default.

## Who may start a handshake

A TLS handshake is dear, so each neighbour gets only a share of them, and a call must first say who is calling. The
first plan was a preamble with the mesh's id and the caller's name. Every corrupt relay knows both, so it could call in
an honest neighbour's name and use up that neighbour's share of handshakes. The preamble now has a secret, the *pass*,
derived from the two ends' keys. It costs one X25519 for each link in use.

## Crossed calls

When both ends of a link dial at once, one of the two connections has to go. Letting one end announce which socket won
is the simplest to argue, and adds half a round trip or a whole one to a cold link. By the rule in
[`peer.rs`](../crates/net/src/peer/sockets.rs) each end decides for itself, and nothing is sent. Its price is that a badly
reordered pair of handshakes can close both sockets, and the link then waits for the next dial.

## After an outage

When a dial has been silent for 100 ms another is started, and the older ones go on too. Longest gap in output after the
end of a 2 s outage, worst of five, on a chain of two relays and a busy machine:

| one-way delay of the link | gap, in two runs |
|---|---|
| 0 | 0.09 s, 0.15 s |
| 3 ms | 0.15 s, 0.14 s |
| 150 ms | 2.9 s, 3.0 s; after the fix below, 2.8 s, 1.8 s |

I took the last row for a fault of the dialling. The log showed each handshake taking its two round trips, and the relay
then closing the connection 280 ms later, for ever: it had measured the link before the delay was added, and never
waited long enough to measure it again. Each close now doubles the wait. Since then the connection is back in time and
stays. What remains of the gap arises above the links, where the sender starts a new session and finds its route again.
