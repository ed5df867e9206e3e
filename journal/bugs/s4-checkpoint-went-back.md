# S4, sequel: a start on a full disk let a checkpoint go back

## How it showed

Seed 9704064. The receiver had signed for 91 and had pruned. After a start on a full disk and a power cut, its checkpoint had gone from 53 back to 4.

## Cause

Since [S4](s4-starts.md) a start is content with one copy of a register on a full disk. It left the other torn and unsynced, so a power cut brought back its old value, and that copy is read first.

## Fix

The start syncs the torn copy.

## Test

The seed, in `crates/trial/tests/seeds.rs`, which failed without the fix. It has no story of its own yet.

## Cost

One sync in such a start.
