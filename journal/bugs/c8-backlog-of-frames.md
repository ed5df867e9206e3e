# C8: an honest backlog of short frames was cut off

**Found by** the review of 96a3072.

## How it showed

Over TCP, a neighbour whose frames had piled up beyond 4,096 while the node was paused lost its connection.

## Cause

One read could bring any number of frames, so the bound on a turn was kept by cutting off.

## Fix

A read goes 16 KiB beyond the frame that has begun, and a connection's turn ends with the read that brings its 1,024th frame. The rest stays in the kernel.

## Test

`a_hail_of_tiny_frames_arrives_whole_and_over_several_turns` in `loopback.rs`. It replaces the test that demanded the cut.

## Cost

More reads for frames under 128 KiB. Not measured apart.
