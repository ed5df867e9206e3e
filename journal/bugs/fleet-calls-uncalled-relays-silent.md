# `scree fleet` called relays silent that it had not called

**Found by** an independent test of keys and membership.

## How it showed

Of 2,100 relays, the one that carried the stream was SILENT.

## Cause

Nodes are called 1,024 at a time, and all that had not answered after 15 s were marked.

## Fix

The census keeps when each node was last called, and the table says "not called yet".

## Test

`a_node_is_silent_only_once_it_has_been_called` in `crates/scree/src/cli/fleet.rs`.
