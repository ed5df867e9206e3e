# C7: the data is readable by all

**Found by** the review of 96a3072.

## How it showed

Outside the systemd unit, any local user could read the stream from its files, whatever `[endpoint.tls]` said.

## Cause

Folders and files took their modes from the umask.

## Fix

A new data folder is 0700, and a new file 0600. At each start an existing folder loses whatever it allows to others.

## Test

`access::other_users_cannot_read_the_stream_from_its_files` in `crates/scree/tests/plain`.

## Cost

A backup must run as the endpoint's user or as root, as it already had to under the unit.

**Attacked.** The script passes. Nothing more was tried.
