# A producer held commands back during an outage of the mesh

**Found by** an independent test of the clients.

## How it showed

After one cut connection, commands that were given 17 s earlier passed `--max-age 10`.

## Cause

[The limit for proxies that cut long calls](producers-never-finish-behind-nginx.md) rose only as messages were saved.

## Fix

It is lifted once it has held messages back for 3 s on a call that stays open.

## Test

`test_a_cut_holds_no_messages_back_for_as_long_as_nothing_is_saved` in `tests/test_obstacles.py`.

## Cost

Behind such a proxy, a large backlog is resent every few seconds during the outage.
