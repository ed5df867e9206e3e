# Ten thousand producers

**Summary.** A connection now pays for its least, and for more only while it holds more. 10,000 producers with a connection each fit, also under one certificate. The next is told why it does not.

**Since then.** A client of a group has one connection to the leader, and handshakes have [threads of their own](cold-relays.md#ten-thousand-clients-of-a-group).

## The problem

Each connection was charged 264 KiB with its call: a whole window, the longest frames and the longest headers. So 2,900 filled the 768 MiB while the process held 151, and the next was closed without a word.

## Options

| option | outcome |
|---|---|
| A larger budget | 2.5 GiB, where an endpoint has 2 |
| Smaller windows | HTTP/2 begins with 64 KiB whatever the settings say, and long lines would be slow |
| Charge the usual size | nothing bounds a greedy client then |
| **Charge what is held** | the toll sees each frame first, and a call knows what it has yet to read and whether an answer waits |

A producer now pays 54 KiB, or 98 with TLS. Those come from the buffers' sizes in h2, tonic and rustls. 10,000 took the sender to 368 and 459 MiB, against charges of 527 and 957.
The windows and the parked requests were memory of their own, and are now limits within one pool. All budgets together are 1,440 MiB, and were 1,280.

## What it costs

A client that was let in is no longer sure of its room. If thousands send long frames or stall at once, some lose their call or their connection, and resend.
New connections leave 128 MiB for that, and a certificate still gets only three quarters. One that rushes far past its share can have connections admitted that then cannot pay for a call, and those are closed without a reason.

A client of a group has a second connection to the leader, for its `Watch`. By the same sums 11,000 of those fit without TLS, and 6,000 with it. Neither was run.

## Wrong guesses

- The refusal first waited for the client to leave. One that went on pinging held its turn for 5 s, and a test took four minutes. The endpoint now closes its side at once.
- 10,000 connections with TLS took minutes, and I looked for something quadratic. It was the handshakes, mostly P-384, at about 4 ms each. They run on the clients' threads, so such a crowd takes about 20 s to return after a failover.
- The listener's backlog was the library's default, and is now the kernel's most.
