# Both clients hung on an endpoint that was silent behind a gRPC proxy

**Found by** reading the journal, which had left it as it was.

## How it showed

`Submit`, `Read` and `Describe` waited until the proxy timed out, even if it had another backend by then.

## Cause

The proxy answers pings, and an idle call is rightly silent.

## Fix

A call can ask for keepalives, which come after 3 s of silence. The libraries do, and call again after 15 s without any.
A probe alone would not do, since the proxy may send that to a healthy member.

The first version timed whole responses, and cut the longest message on a line of 32 kbit/s. Rust now counts frames.
grpcio shows none, so Python ends a silent call once a health check on the same connection has been answered, or after
eight minutes.

## Test

`test_no_call_waits_for_ever_on_an_endpoint_that_is_silent_behind_a_proxy` and
`test_idle_calls_get_keepalives_if_they_ask` in `tests/test_obstacles.py`.

## Cost

Seven bytes every 3 s on an idle call, and a thread for each call in Python.
