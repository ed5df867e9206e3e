# Whole copies or an erasure code

**In short.** Under attack each packet is sent whole on three separate routes, called *lanes*. An erasure code could
give the same protection for fewer bytes, so one was built and measured. It saved a quarter of the bytes, but took more
CPU and was slower against an adversary who hunts the busiest relays. Whole copies stayed, and the code was removed.

## The problem

Three whole copies cost 20 link bytes per delivered byte, against a limit of 21. An erasure code survives as many lost
lanes for less: with *2-of-4*, a packet becomes four shards of half its size, of which any two rebuild it. That outlives
two lost lanes, like three copies, at the price of two.

## What was built

Commit 2bd7d63 (removed again in def857e) has Reed-Solomon coding across lanes, by `reed-solomon-simd`, in 300 lines.

- Each packet is coded by itself, so nothing waits for a later packet.
- The code is systematic. The best lanes carry plain data, which counts as it arrives, and decoding happens only if a
  parity comes first.
- A *scout*, the spare copy that tries out a new route, carries one more parity shard.
- A packet is sent again as soon as too few shards are left moving, and only its missing part.
- Resends, packets under 4 KiB and packets with no lane to spare go as whole copies.

The code's width is fixed, so on `calm` it should be compared with fixed copies. An adaptive one would send one plain
copy there.

## Figures

Every run is here. A cell holds seeds 7101 / 7102 / 7103, and "link bytes" is link payload per delivered byte. All
messages were saved in every run. [number-of-copies.md](number-of-copies.md) says how the runs were made and how far to
trust them, and explains the workloads and columns.

| workload | s | variant | p50 ms | p99 ms | p99.9 ms | link bytes | control % | CPU s |
|---|---|---|---|---|---|---|---|---|
| `corvane` | 20 | adaptive copies | 39 / 39 / 41 | 49 / 48 / 55 | 58 / 58 / 68 | 19.7 / 20.0 / 20.5 | 3.7 / 3.8 / 3.8 | 50 / 52 / 46 |
| `corvane` | 20 | 2 copies | 37 / 41 / 38 | 53 / 51 / 62 | 66 / 73 / 110 | 15.9 / 15.9 / 15.7 | 3.8 / 3.8 / 3.8 | 41 / 42 / 35 |
| `corvane` | 20 | 3 copies | 35 / 37 / 39 | 54 / 55 / 62 | 92 / 87 / 90 | 20.0 / 20.0 / 20.0 | 3.7 / 3.8 / 3.7 | 51 / 53 / 47 |
| `corvane` | 20 | 2-of-3 | 39 / 43 / 43 | 81 / 110 / 103 | 108 / 124 / 118 | 11.5 / 11.6 / 11.5 | 6.1 / 6.1 / 6.1 | 58 / 70 / 69 |
| `corvane` | 20 | 2-of-4 | 40 / 41 / 40 | 51 / 52 / 49 | 62 / 90 / 57 | 14.8 / 15.3 / 15.2 | 6.0 / 6.2 / 6.1 | 73 / 67 / 66 |
| `hunter` | 20 | adaptive copies | 39 / 40 / 42 | 64 / 90 / 94 | 92 / 107 / 113 | 20.1 / 20.3 / 20.4 | 3.7 / 3.8 / 3.8 | 44 / 61 / 54 |
| `hunter` | 20 | 2 copies | 41 / 40 / 41 | 103 / 87 / 108 | 118 / 111 / 132 | 16.1 / 15.6 / 16.7 | 3.7 / 3.8 / 3.8 | 34 / 33 / 38 |
| `hunter` | 20 | 3 copies | 37 / 39 / 41 | 60 / 57 / 69 | 89 / 93 / 100 | 19.8 / 20.7 / 20.2 | 3.7 / 3.7 / 3.8 | 42 / 46 / 47 |
| `hunter` | 20 | 2-of-3 | 41 / 45 / 45 | 111 / 133 / 126 | 124 / 185 / 166 | 11.9 / 12.1 / 12.1 | 6.0 / 6.1 / 6.1 | 69 / 51 / 54 |
| `hunter` | 20 | 2-of-4 | 42 / 43 / 44 | 106 / 110 / 109 | 120 / 153 / 144 | 15.2 / 15.5 / 15.4 | 6.1 / 6.2 / 6.1 | 69 / 66 / 70 |
| `calm` | 8 | adaptive copies | 26.0 / 26.0 / 25.0 | 27.0 / 27.0 / 26.0 | 27.0 / 27.0 / 26.0 | 7.2 / 7.2 / 7.2 | 3.8 / 3.7 / 3.8 | 7 / 6 / 6 |
| `calm` | 8 | 2 copies | 26.0 / 26.0 / 25.0 | 27.0 / 27.0 / 26.0 | 27.0 / 27.0 / 26.0 | 13.2 / 13.2 / 13.2 | 3.6 / 3.6 / 3.6 | 11 / 11 / 11 |
| `calm` | 8 | 3 copies | 26.0 / 26.0 / 25.0 | 27.0 / 27.0 / 26.0 | 27.0 / 27.0 / 26.0 | 18.0 / 18.0 / 18.0 | 3.6 / 3.5 / 3.6 | 14 / 15 / 15 |
| `calm` | 8 | 2-of-3 | 26.5 / 26.0 / 25.5 | 27.0 / 27.0 / 26.0 | 27.0 / 27.0 / 26.0 | 10.2 / 9.6 / 9.6 | 5.8 / 5.8 / 5.8 | 17 / 15 / 15 |
| `calm` | 8 | 2-of-4 | 26.0 / 26.0 / 25.5 | 27.0 / 27.0 / 26.0 | 27.0 / 27.0 / 26.0 | 12.6 / 12.6 / 12.6 | 5.8 / 5.8 / 5.7 | 20 / 20 / 19 |
| `corvane` | 8 | adaptive copies | 40 / 34 / 38 | 47 / 53 / 54 | 49 / 59 / 90 | 19.3 / 19.7 / 19.7 | 3.7 / 3.8 / 3.7 | 22 / 21 / 19 |
| `corvane` | 8 | 2 copies | 41 / 38 / 42 | 52 / 46 / 77 | 58 / 53 / 113 | 14.9 / 15.5 / 15.0 | 3.9 / 3.9 / 3.8 | 15 / 16 / 14 |
| `corvane` | 8 | 3 copies | 39 / 36 / 38 | 59 / 48 / 51 | 96 / 52 / 68 | 19.5 / 19.8 / 19.1 | 3.8 / 3.8 / 3.7 | 20 / 19 / 17 |
| `corvane` | 8 | 2-of-3 | 44 / 44 / 43 | 102 / 124 / 73 | 111 / 160 / 99 | 11.3 / 11.6 / 11.1 | 6.1 / 6.2 / 6.1 | 21 / 21 / 20 |
| `corvane` | 8 | 2-of-4 | 41 / 42 / 41 | 49 / 57 / 66 | 54 / 66 / 93 | 14.4 / 15.1 / 14.5 | 6.1 / 6.2 / 6.0 | 28 / 35 / 28 |
| `hunter` | 8 | adaptive copies | 40 / 38 / 43 | 82 / 64 / 65 | 103 / 90 / 91 | 19.4 / 19.5 / 19.6 | 3.8 / 3.8 / 3.7 | 22 / 18 / 17 |
| `hunter` | 8 | 2 copies | 39 / 39 / 46 | 117 / 50 / 165 | 145 / 56 / 186 | 15.6 / 15.2 / 16.3 | 3.9 / 3.9 / 3.8 | 14 / 13 / 14 |
| `hunter` | 8 | 3 copies | 38 / 44 / 38 | 49 / 88 / 56 | 68 / 99 / 90 | 19.3 / 20.3 / 19.3 | 3.8 / 3.8 / 3.7 | 17 / 18 / 18 |
| `hunter` | 8 | 2-of-3 | 44 / 45 / 46 | 107 / 111 / 109 | 117 / 119 / 125 | 11.4 / 11.5 / 11.7 | 6.2 / 6.2 / 6.1 | 19 / 19 / 21 |
| `hunter` | 8 | 2-of-4 | 44 / 42 / 42 | 53 / 109 / 106 | 65 / 121 / 132 | 14.5 / 14.8 / 14.6 | 6.1 / 6.1 / 6.0 | 25 / 26 / 26 |

## The choice: whole copies

It was close on `corvane`. There, in the 20 s runs, 2-of-4 has the p99 of the adaptive copies (49 to 52 ms against 48 to
55) for a quarter fewer bytes, and a lower one than two copies. It was removed when only one of those three runs had
finished, and that commit's message, that it does no better than two copies, is too harsh for `corvane`. The rest still
decides it:

- Against a hunter its p99 is 106 to 110 ms, where the adaptive copies have 64 to 94 and two copies 87 to 108. The
  likely reason is that it needs two good lanes at once and copies need one. I did not trace single packets.
- Under attack the median is mostly higher, by a few ms. A coded packet is whole when its second shard arrives, a copy
  when the first does.
- It takes about 40% more CPU on `corvane`, though it moves fewer bytes. There are more packets, each signed and checked
  at every hop, and there is the coding.
- Control is 6% of the traffic, over the limit of 5%, since headers and reports go with packets and not with bytes.
- 2-of-3 needs only 11.5 bytes, but has a p99 of 81 to 110 ms on `corvane`.

The wait under attack matters most, and the bytes are within their limit. Where bandwidth is what is short, 2-of-4 would
be worth another look, with larger packets. Narrow links were not measured.

## To repeat it

The figures were taken just before the routing changed, so put both experiments on the commit that they were written
for:

    git checkout 2eb8438 && git cherry-pick 2bd7d63 1cde9d1
    cargo build --release -p scree-sim
    time target/release/scree-sim run DIR --seed 7101 --settings '{"code":{"needed":2,"spare":2}}'

`"spare":1` gives 2-of-3. The rows for copies were measured at 0b298bf.
