# S5, sequel: a Python reader on a long line fell behind the stream

**Found by** somebody who tried to break an earlier fix.

## How it showed

Over a round trip of 50 ms, 40,000 messages of 1 KB took 1.8 s to read with grpcio 1.76, and 12.4 s with 1.66. The stream brings as many each second.
The client of 96a3072 took 0.6 s with 1.76.

## Cause

For the sake of narrow lines the client no longer sent the pings by which gRPC sizes its window. The window then stayed small. It had been measured on loopback alone.

## Fix

Readers size their window again. On a narrow line those pings end the connection every few seconds, but a call's first responses are small, so each makes headway.
Producers still send no such pings. The same read takes 0.6 s with either version.

## Test

`test_a_reader_keeps_a_long_line_busy` in `tests/test_connections.py`, which failed without the fix with the oldest grpcio.

## Cost

At 256 kbit/s a Python reader gets about two thirds of the line, and logs each break. With messages of 64 KiB it read 14 in 45 s, against 20 (one run each).
Its line must carry a message in 5 s, not 7 (reckoned).

**Attacked.** By reading only. Nothing was found.
