# A relay's memory, and a crowd at its door

**In short.** A relay should stay within 16 MiB, and honest ones reached 21. Half of that turned out to be the program's
own code, which a different build cut down. The second half of the entry is about a relay with hundreds of corrupt
neighbours: it keeps the connections that an endpoint's signed map has named, and the rest share what is left.

## Where 21 MiB went

`corvane --rate 120000` on too few cores keeps a backlog, and honest relays peaked at 21.1 MiB. I took the queues for
the cause. Packets that had been offered on a link that then fell silent stayed queued there, outside the buffer's
bound, after they had left by another link. Counting them against the bound gave 19.4 MiB. Only then did I split the
figure: **10.3 MiB were the program's own code**, shared by all relays. An idle relay has 0.7 MiB of its own.

This kernel maps a file in large pieces, and the code of the endpoints, the web page and the lab lay scattered between
the relay's.

| build | file pages of an idle relay, MiB: a fresh copy / as linked |
|---|---|
| as it was | 11.1 / 9.4 |
| code that no relay runs gathered by a linker script | 8.9 / 8.4 |
| that, also by object file | 8.4 |
| one unit of code generation, fat LTO | 8.0 / 7.2 |
| script and fat LTO | 7.1 / 6.8 |

With the script and the smaller buffer below, plain `corvane` still peaked at 16.7 MiB, so fat LTO was taken too: 12.8
MiB, and 16.01 in the backlog. Those runs differ by more than the code does, so some of that is luck. A clean release
build takes minutes longer. A separate program for relays would do better still, but we had settled on two programs,
`scree` and `scree-lab`.

The buffer went from 8 to 6 MiB. A link could hold no more of it than is left free, which is half at most. To leave one
link the 4 MiB that a long link needs, I first let every link hold twice what is left free. The fuzzer's check that
hostile neighbours cannot starve an honest one failed at once: the free room then falls by two thirds with each of them.
Now only the link that brought most of what is held has that right.

## The crowd

A relay keeps 64 connections, and the least recently used made way. A corrupt neighbour is never idle, so 64 of them
could push out all honest ones. With 599 they could also ask for 12,000 handshakes a second, and make it hold 64 KiB for
each that they stall.

| who stays | against it |
|---|---|
| all 599 | 599 half-sent frames are 80 MB |
| those with the most traffic | the attacker has more |
| those that came first | the attacker came first |
| those that a signed map names, then the newest | **Chosen.** Only an endpoint can name a link. |

The newest have to last until their first packet, so the neighbours that no map has named, the *strangers*, share 400
calls a second. Equal shares matter: with one common limit an honest caller would have had one chance in sixty. With its
own share saved up, it gets in at the first try.

Over TCP, strangers together may tie up 1 MiB. I set the same bound for QUIC, and its loopback test failed, rightly: an
honest neighbour on a lossy link can have more than that waiting behind one gap before any map has been read. So over
QUIC strangers have no bound of their own, and are only the first to be cut off when the common bound of 7 MiB is
reached.

Refusing a call still costs an `accept` and a `close`. With 599 flooders that fills the relay's core. Only a firewall
could stop that.
