# T1: a test of thieves lost its first frame once in 40 runs

**Found by** repeated runs of the tests on busy cores.

**How it showed.** `thieves_neither_keep_a_neighbour_out_nor_end_its_connections_over_quic` waited in vain for a frame. A trace caught it once more, in 129 runs on a crowded core.

**Cause.** The test was wrong. It took 200 calls of thieves as time enough for the hub to fetch its neighbour's voucher. A starved hub had none yet, so the true call was one among the thieves', and made way for them
after its dialler had finished the handshake. QUIC says no goodbye to an attempt. A real node closes a silent link and dials again, but the test's puppet does not.

**Fix.** The neighbour dials only once the hub has read the voucher. The test over TCP had the same race.

**Test.** The same two. With the voucher held back for 4 s, 12 runs of 12 failed without the wait, and none of 24 with it.

**Cost.** A call that comes before the voucher, which only a slow run played, is now never played by these tests.
