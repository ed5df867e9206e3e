# C3: closed connections kept megabytes each in the kernel

**Found by** somebody who tried to break an earlier fix.

## How it showed

Neighbours asked a real relay for answers, read none, and called again. Each call that the relay had closed still held 2 MB of its kernel's memory.

## Cause

After a close, the kernel goes on trying to send what it has. Such a socket counts towards no bound of ours, so their number grew with the calls.

## Fix

A socket that is closed with more than 1 KiB unsent is reset. The same attack then left none.

Each *open* connection can still fill its send buffer, which Linux lets grow to 4 MiB. That is 768 MiB for a relay's 192 connections. We set no lower bound, since
the stream needs that buffer on a long link.

## Test

`what_waits_in_the_kernel_ends_with_its_connection` in `loopback.rs`.

## Cost

One more system call for each close. Frames that were still unsent on such a connection are lost, as after any other end, and packets are offered again.

**Attacked.** By reading only. Nothing was found.
