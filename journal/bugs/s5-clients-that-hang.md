# S5: clients hung

**Found by** the review of 96a3072.

## How it showed

1. With grpcio 1.66 to 1.76, a Python program with TLS did not come back after a restart of its endpoints.
2. The Rust client waited for ever in a TLS handshake with an endpoint that froze and was then reset.
3. `send` ignored `--patience` if the sender died while all was saved, and stayed silent if it was refused while its input was quiet.
4. On a line of 256 or 512 kbit/s neither client got anywhere.

## Cause

1. Calls failed at once while the channel was down, and those versions do not seem to drive a new connection for which no call waits.
2. The time limit covered TCP alone.
3. The producer took input only inside a live call, and `send` did not watch for the producer's end.
4. A ping is sent after 2 s with no frame, and must be answered in 5 s. One request or frame took longer, and the ping waited behind it.

## Fix

1. All calls wait until the channel is ready. `tests/run` plays the tests of connections with the oldest grpcio as well.
2. The handshake has 5 s.
3. The producer takes input, and can finish, while it opens a call. `send` ends when the producer does.
4. Requests, and the frames that the Rust client takes, have 16 KiB, so something arrives often enough and no ping is sent. Python's producer no longer sends pings to size its window ([its reader does](s5-python-reader-on-a-long-line.md)).
   Below 66 kbit/s a ping is sent all the same, and the connection breaks every 7 s. A call's first responses are small, so each makes headway: that was tried at 40 kbit/s.
   A line must still carry one piece, or one message if that is longer, in 7 s: 19 kbit/s, or 75 for the longest messages. Those two figures are reckoned, not tried.

## Test

`tests/test_connections.py`, `plain/lines.rs`, and in `plain/sending.rs` `a_producer_takes_messages_and_finishes_while_the_sender_is_away` and
`a_run_ends_when_it_is_refused_though_its_input_is_quiet`.

## Cost

More requests and frames for the same data. Fixed small requests halved a Python producer's rate, so there they grow to what the call has carried in a quarter
of a second. With that, 200,000 messages of 1 KB took 1.9 s to send, as before, and 0.6 s to read, against 0.5 (two runs each, on a busy machine).
The Rust client was not measured.

**Attacked.** The scripts pass, and both clients carried messages of 64 KiB over 256 and 512 kbit/s. Python's reader had become slow on long lines, which is mended.
Python clients of both versions outlasted a paused sender with thousands of short requests waiting. The limit under 4 was real, and [is mended](s5-longest-message-on-a-narrow-line.md).
