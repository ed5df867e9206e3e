# G8: a link never went back from QUIC to TCP

**Found by** the review of 96a3072.

## How it showed

A firewall held UDP to 1 MB/s. Three seconds of loss on TCP moved the links, and the stream stayed at 300 to 600 messages a second for good.

## Cause

TCP was tried only if QUIC's handshake went unanswered, and loss over QUIC renewed the suspicion of TCP.

## Fix

A dialler ends a connection over QUIC that has lost over a tenth of its bytes for 4 s, and also gives QUIC up after two connections in a row have ended (`retreat.rs`).
It dials TCP, and tells the callee. For ten minutes both then move that link only for new losses of its own over TCP. Each further try waits twice as long, up to 128 s.

## Test

`a_link_goes_back_to_tcp_where_udp_is_held_to_a_trickle` in `loopback.rs`, and those in `retreat.rs`. With real processes behind a firewall of 0.1, 1 and 4 MB/s,
the stream was back within 10 s.

## Cost

Links have one more frame, `\xfftcp`. An older callee takes it for junk and cuts that one connection off. A link that truly loses much tries TCP now and then:
the lab carried 561 messages a second at 5% against 638, and 264 at 10% against 300, in one run each on a busy machine. The simulator does not model the retreat.

**Attacked.** With real processes behind a firewall of 1 and 3 MB/s, the stream was back within 10 s. But one that *queues* UDP at 1 MB/s loses little or nothing,
and held the stream at 200 to 430 messages a second to the end of each run. So a queue of over 40 ms that has stood for 10 s now counts as heavy loss does
(`a_standing_queue_brings_tries_and_a_passing_one_none` in `retreat.rs`). In three runs the stream was then back within 50 s. At 5 MB/s the queue was only 10 to 35 ms, so one of
over 5 ms counts after two minutes. That has only its unit test: in the later runs, on a crowded machine, links tried TCP and moved again, as they had before any loss was added, and the rate
did not stay up. The cost is that a lossy link which is truly full, or on a machine that is always busy, also tries TCP now and then. That was not measured. A firewall on a long link was not tried.
