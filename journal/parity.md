# Parity in little memory, from a link's start

**In short.** A neighbour could make a relay hold 13 MiB for parity. Now it is 1.9 MB, and one loss is mended in 2 µs for 257. Every new link has parity until it has proved clean.

## The code

reed-solomon-simd works over 16 bits and is built for thousands of pieces. Its tables take 8 MiB, and any group with two checks builds them. Times are for 41 pieces of 1.4 KB, with warm caches.

| with 1 / 3 / 8 / 21 checks and as many losses | set-up for each size of group, µs | encode, µs | decode, µs |
|---|---|---|---|
| reed-solomon-simd ([measured earlier](quic-first.md#the-best-quic), for one number of checks) | | 10 | 257 |
| its engine without the tables, likewise | | 91 | 805 |
| reed-solomon-erasure 6. Its SIMD is compiled for Haswell with no check at run time, so it was left off | 300-340 | 26 / 72 / 215 / 562 | 57 / 120 / 297 / 750 |
| fec-rs 0.1, its only release | 150-195 | 2 / 5 / 10 / 32 | 18 / 25 / 46 / 105 |
| rustfs-erasure-codec 9, the kept fork of reed-solomon-erasure | 120-140 | 2 / 5 / 14 / 39 | 8 / 13 / 27 / 89 |
| a Cauchy matrix, with our own arithmetic by doubling and adding (b8d4a717) | none | 2 / 22 / 71 / 209 | 3 / 26 / 82 / 258 |
| **that matrix, with rustfs-erasure-codec's arithmetic** | none | 2 / 7 / 16 / 42 | 2 / 8 / 20 / 65 |

A neighbour chooses among 2,000 sizes of group. So a library's codec would be set up for each packet, or cached in megabytes again. A Cauchy matrix needs no set-up, and its first check is the plain sum.
I first wrote the arithmetic too, having guessed that no library over 8 bits was both kept and quick.

An open group kept its pieces in place and its checks apart, so it could take twice its packet. It now keeps whatever comes first, as many as it has pieces. With 27 open groups for 32, that fits the sum in `hoard.rs`.

## From the start

A link got parity after its first loss, or if it was dialled after its node's first. On `field` the first flood dials most links before anything is lost, and data crosses hundreds of links in a few seconds.
In seconds 4 to 8 of a simulated run, 31% of the large packets had no check, and at 0.1% loss one of those in 25 is lost. Now it is 17%, all on links that have carried some 10 MB without loss.
Clean links pay up to 3% for that long. The rule about a node's other links is gone. [The figures](cheap-outages.md#figures) are for this and two other changes together.

A check for every packet was too much: 200 relays in a row at 1 Mbit/s then got 28% of the path in their fifth ten seconds. So until a loss is seen, packets of 2 to 11 pieces get none. That gave 49%.
