# Both clients hung on an endpoint that was silent behind a gRPC proxy

**Found by** reading the journal, which had left it as it was.

## How it showed

`Submit`, `Read` and `Describe` waited until the proxy timed out, even if it had another backend by then.

## Cause

The proxy answers pings, and an idle call is rightly silent.

## Fix

A call can ask for keepalives, which come after 3 s of silence. The libraries do, and call again after 15 s without any
response. A probe on another call would not do, since the proxy may send that to a healthy member.

## Test

`test_no_call_waits_for_ever_on_an_endpoint_that_is_silent_behind_a_proxy` and
`test_idle_calls_get_keepalives_if_they_ask` in `tests/test_obstacles.py`.

## Cost

Seven bytes every 3 s on an idle call, and a thread for each call in Python. Below about 140 kbit/s a full response
takes longer than the wait, so a reader with a backlog calls again a few times while the wait doubles.
