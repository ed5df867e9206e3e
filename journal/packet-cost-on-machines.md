# What a packet costs on machines that tunnel their traffic

**The question, written before the run.** Coding over QUIC gained on one 32-core host and collapsed on 23 rented machines, which tunnel
their traffic on their own cores. The simulator is to reproduce that from measured prices, and no single host has this one. How many
datagrams of 1,207 bytes a second does such a machine pass, for how much CPU, and with what queue? The smallest test is one sender of
8 cores and four receivers of 4, for about a minute.
