# W11: a crash accepted the front of a request

**Found by** the review of 96a3072.

## How it showed

After four requests of 1 MiB and a kill, 63 of 64 messages were saved. The API says that a request is accepted whole or refused whole.

## Cause

A request that fills more than one batch was split, and a commit, a torn write or a receipt could end between its parts.

## Fix

A batch that ends inside a request says so. At both ends a commit holds only whole requests, and a start hides a front that a torn write has left. So no
receipt or checkpoint lies inside a request, and a lost sender disk cannot split one either.

## Test

`recovery/requests.rs`. All three failed without the fix.

## Cost

Such a batch ends with a run without messages, 13 bytes, which the earlier version reads and ignores. The front of a large request is output only once its end has
arrived, and a commit can be as large as one request.

**Attacked.** By reading: a request torn in each of its parts, a failed commit that is written again in another file, and a session that ends inside a request. Nothing was found.
