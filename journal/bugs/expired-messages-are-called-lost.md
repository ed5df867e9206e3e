# Expired messages were called lost

**Found by** the stream simulator's mishaps, in 1 of 3,000 seeds.

## How it showed

A receiver lacked messages that the sender could not read. They were confirmed, and then expired. For 1.6 s the status said `data_lost`.

## Cause

The sender let their file go once the receiver's limits had passed them. But only a file that those limits have passed as a whole raises the
receiver's low watermark.

## Fix

The file stays until then.

## Test

Seed 6000147 among those that once failed. It has no story, so a change of the protocol may draw it anew.

## Cost

One file stays a little longer.
