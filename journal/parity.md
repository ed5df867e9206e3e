# Parity without tables, from a link's start

**In short.** A neighbour could make a relay hold 13 MiB for parity. Now it is 1.9 MB, and one loss is mended in 2 µs for 257. Every new link has parity until it has proved clean.

## The code

reed-solomon-simd works over 16 bits and is built for thousands of pieces. Its tables take 8 MiB, and any group with two checks builds them. Times are for 41 pieces of 1.4 KB, with warm caches.

| | tables | encode, µs | decode, µs |
|---|---|---|---|
| reed-solomon-simd ([measured earlier](quic-first.md#the-best-quic)) | 8 MiB | 10 | 257 |
| its engine without them | 0.5 MiB | 91 | 805 |
| **a Cauchy code over 8 bits,** with 1 / 3 / 8 / 21 checks and as many losses | 511 bytes | 2 / 19 / 61 / 173 | 2 / 21 / 65 / 213 |

The last is 70 lines of our own. It multiplies only by doubling and adding, which the compiler vectorises with no unsafe code. It encodes more slowly than the library from three checks on, but there a third of the groups
or more need decoding too. Libraries over 8 bits were not measured.

An open group kept its pieces in place and its checks apart, so it could take twice its packet. It now keeps whatever comes first, as many as it has pieces. With 27 open groups for 32, that fits the sum in `hoard.rs`.

## From the start

A link got parity after its first loss, or if it was dialled after its node's first. On `field` the first flood dials most links before anything is lost, and data crosses hundreds of links in a few seconds.
In seconds 4 to 8 of a simulated run, 31% of the large packets had no check, and at 0.1% loss one of those in 25 is lost. Now it is 17%, all on links that have carried some 10 MB without loss.
Clean links pay up to 3% for that long. The rule about a node's other links is gone. [The figures](cheap-outages.md#figures) are for this and two other changes together.

A check for every packet was too much: 200 relays in a row at 1 Mbit/s then got 28% of the path in their fifth ten seconds. So until a loss is seen, packets of 2 to 11 pieces get none. That gave 49%.
