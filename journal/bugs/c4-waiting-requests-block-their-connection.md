# C4: honest producers on one connection block each other

**Found by** somebody who tried to break an earlier fix.

## How it showed

400 calls of grpcio each sent 1 MiB on one connection, which came after 200 others and so had a narrow window. In 30 s one request was taken.
Sixty calls of 4 MB stalled a wide connection too. The first fix for C4 had brought this in.

## Cause

Requests that waited for room filled the connection's window, so those that had room could not finish. The room was lost to other connections
meanwhile.

## Fix

What has come of a waiting request is leased from a quota of its own, and the connection's window is widened by as much. A request for which that
quota has nothing ends at once. The 400 calls now take 1.2 s.

## Test

`greed::many_long_requests_on_one_narrow_connection_are_all_taken` in `crates/scree/tests/plain`.

## Cost

Clients can make an endpoint hold 128 MiB more. A request waits 30 s for room before it is refused, where it was 5 s.

**Attacked.** By reading only. Nothing was found.
