# Tiny black holes were not found, and small segments never grew (K33, K34, K35)

**Found by** independent tests of the links, and [the work on addresses](../addresses.md).

| how it showed | cause | fix |
|---|---|---|
| A black hole of 200 bytes carried nothing in 100 s. | The handshake itself stalled. That counted only when an attempt expired, and each lasts longer than the last. | Dials ask for the next smaller size for each second that an accepted call stays unanswered. 200 messages now take 9 s, with the start of the mesh. |
| At 576 bytes over TCP, runs took 4 to 44 s. | By reading: the size was forgotten once it had worked, so each new connection began with two stalls. | A link keeps the size. |
| After a policer or heavy loss, a connection kept segments of 536 or 1,220 bytes. | The handshake fixes the size. | A further call tries the next size, at first after a second and at last every 128. The connection makes way only for a size that has crossed (`tcp/regrowth.rs`). The call is an inquiry, so earlier relays answer it too. |
| `--links quic` carried nothing below 1,280 bytes. | QUIC's first packet has 1,200, and a stranger's pieces were not kept. | With `--links quic`, every second three dials that meet silence use datagrams of 473 bytes, and the callee follows. A stranger's first packet may wait in pieces while no neighbour needs the room. Both ends need it. |

**Cost.** A connection that took an outage for a black hole is dialled once more. Where only the way back has the hole, larger segments are tried in vain once an hour. At first that was seven stalls in 45 s, as an independent test of the fix found.
Below 521 bytes `--links quic` still carries nothing, and below 576 the calls that carry the membership log take minutes to find their size.

## Test

In `tests/test_addresses.py`: three more cases of `test_a_link_that_silently_drops_large_packets_is_crossed`, and `test_segments_grow_again_once_large_packets_cross`, [which has changed](../changed-tests/segments-grow-again.md).
