# `scree drain` never ended after a torn request

**Found by** an independent test of clients' records.

## How it showed

A leader died within a request of 3.8 MB. Nothing was unsaved, yet the drain failed each time.

## Cause

A follower counted the request's front in `synced_through`, though that is never accepted, and the drain waited for it to be saved.

## Fix

A follower reports the end of the last whole request, as the leader does.

## Test

`the_front_of_a_request_does_not_count_as_synced` in `crates/stream/src/seated/applied.rs`.
