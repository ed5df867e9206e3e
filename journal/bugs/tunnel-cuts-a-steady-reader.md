# A tunnel cut a slow reader that acknowledged what it read

- **Found by** an independent test of the clients.
- **How it showed.** A server wrote 400 KB and closed. The client read 10 KB a second and wrote a few bytes each second. After 5 s it was reset, as one that writes and does not read.
- **Cause.** The tunnel sees reading by the peer's window, which a kernel opens only in steps of 64 KB or more.
- **Fix.** That limit exists to free a writer that is blocked. One with under 16 KiB waiting is not, and gets two minutes for each step while bytes are still owed to it.
  Discarding what it writes would need no limit, but a program that never reads would then lose its commands for good without a reset.
- **Test.** `test_a_slow_reader_that_acknowledges_gets_all...` in `tests/test_tunnel_waits.py`.
- **Cost.** A program that has stopped reading, and writes little, hears of the other's end after two minutes. A slow reader that writes much is still reset, as by plain TCP.
