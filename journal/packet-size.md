# Packet size against wait

**In short.** Larger packets cost less CPU, and make messages wait longer to fill them. Of the intervals between packets
that were simulated, 2 ms was the shortest that kept control traffic under its limit of 5%.

**Since then.** The default [became 2.25 ms](fixed-costs.md#later-a-packet-every-225-ms), to save CPU.

## The problem

A packet is signed once and checked and signed for at every hop, whatever its size. Large packets are therefore cheap,
but a message waits while its packet fills. `packet_interval_us` is the least time between packets that are not full. At
40,000 messages a second, 500 µs makes packets of 20 KB and 2000 µs of 80 KB. A packet is full at 128 KiB, after 3.2 ms.
A lone message on an idle stream does not wait for the interval.

## Figures

Every run is here. A cell holds seeds 7101 / 7102 / 7103, and "link bytes" is link payload per delivered byte. All
messages were saved in every run. [number-of-copies.md](number-of-copies.md) says how the runs were made and how far to
trust them, and explains the workloads and columns.

| workload | s | variant | p50 ms | p99 ms | p99.9 ms | link bytes | control % | CPU s |
|---|---|---|---|---|---|---|---|---|
| `corvane` | 20 | 1000 µs | 38 / 38 / 40 | 50 / 50 / 82 | 57 / 63 / 105 | 20.2 / 20.2 / 20.3 | 5.9 / 5.9 / 5.8 | 90 / 84 / 87 |
| `corvane` | 20 | 2000 µs | 39 / 39 / 41 | 49 / 48 / 55 | 58 / 58 / 68 | 19.7 / 20.0 / 20.5 | 3.7 / 3.8 / 3.8 | 50 / 52 / 46 |
| `corvane` | 20 | 4000 µs | 39 / 41 / 40 | 50 / 56 / 64 | 60 / 59 / 127 | 20.2 / 20.2 / 20.2 | 2.9 / 3.0 / 3.0 | 30 / 31 / 32 |
| `corvane` | 20 | 8000 µs | 39 / 41 / 40 | 50 / 56 / 64 | 60 / 59 / 127 | 20.2 / 20.2 / 20.2 | 2.9 / 3.0 / 3.0 | 40 / 31 / 32 |
| `hunter` | 20 | 1000 µs | 39 / 41 / 40 | 76 / 100 / 73 | 112 / 121 / 111 | 20.7 / 21.0 / 20.6 | 5.9 / 6.0 / 5.8 | 83 / 87 / 96 |
| `hunter` | 20 | 2000 µs | 39 / 40 / 42 | 64 / 90 / 94 | 92 / 107 / 113 | 20.1 / 20.3 / 20.4 | 3.7 / 3.8 / 3.8 | 44 / 61 / 54 |
| `hunter` | 20 | 4000 µs | 40 / 44 / 43 | 89 / 98 / 62 | 137 / 130 / 99 | 20.3 / 20.5 / 20.4 | 2.9 / 3.0 / 3.0 | 43 / 41 / 33 |
| `calm` | 8 | 500 µs | 25.3 / 25.3 / 24.3 | 25.5 / 25.5 / 24.5 | 25.5 / 25.5 / 24.5 | 6.4 / 6.4 / 6.4 | 9.8 / 9.8 / 9.9 | 17 / 17 / 18 |
| `calm` | 8 | 1000 µs | 25.5 / 25.5 / 24.5 | 26.0 / 26.0 / 25.0 | 26.0 / 26.0 / 25.0 | 6.8 / 6.8 / 6.8 | 5.9 / 5.8 / 5.9 | 10 / 10 / 11 |
| `calm` | 8 | 2000 µs | 26.0 / 26.0 / 25.0 | 27.0 / 27.0 / 26.0 | 27.0 / 27.0 / 26.0 | 7.2 / 7.2 / 7.2 | 3.8 / 3.7 / 3.8 | 7 / 6 / 6 |
| `calm` | 8 | 4000 µs | 27.1 / 27.1 / 26.1 | 28.9 / 28.9 / 27.9 | 29.0 / 29.0 / 28.0 | 7.2 / 7.2 / 7.2 | 2.9 / 2.9 / 2.9 | 4 / 4 / 5 |
| `calm` | 8 | 8000 µs | 27.1 / 27.1 / 26.1 | 28.9 / 28.9 / 27.9 | 29.0 / 29.0 / 28.0 | 7.2 / 7.2 / 7.2 | 2.9 / 2.9 / 2.9 | 4 / 4 / 5 |
| `corvane` | 8 | 500 µs | 40 / 39 / 38 | 54 / 78 / 79 | 61 / 100 / 97 | 20.4 / 20.3 / 20.1 | 9.9 / 9.9 / 9.8 | 60 / 64 / 59 |
| `corvane` | 8 | 1000 µs | 37 / 33 / 42 | 48 / 46 / 61 | 63 / 52 / 97 | 19.5 / 19.7 / 19.7 | 5.9 / 5.9 / 5.8 | 41 / 32 / 32 |
| `corvane` | 8 | 2000 µs | 40 / 34 / 38 | 47 / 53 / 54 | 49 / 59 / 90 | 19.3 / 19.7 / 19.7 | 3.7 / 3.8 / 3.7 | 22 / 21 / 19 |
| `corvane` | 8 | 4000 µs | 39 / 37 / 40 | 51 / 48 / 61 | 53 / 52 / 96 | 19.5 / 19.3 / 19.6 | 3.0 / 3.0 / 3.0 | 12 / 14 / 13 |
| `corvane` | 8 | 8000 µs | 39 / 37 / 40 | 51 / 48 / 61 | 53 / 52 / 96 | 19.5 / 19.3 / 19.6 | 3.0 / 3.0 / 3.0 | 13 / 16 / 14 |
| `hunter` | 8 | 500 µs | 44 / 44 / 46 | 59 / 110 / 89 | 74 / 128 / 124 | 20.4 / 20.5 / 21.6 | 10.0 / 10.0 / 9.8 | 57 / 62 / 61 |
| `hunter` | 8 | 1000 µs | 38 / 42 / 40 | 50 / 65 / 53 | 55 / 97 / 55 | 19.7 / 20.2 / 19.4 | 5.8 / 5.9 / 5.8 | 30 / 30 / 29 |
| `hunter` | 8 | 2000 µs | 40 / 38 / 43 | 82 / 64 / 65 | 103 / 90 / 91 | 19.4 / 19.5 / 19.6 | 3.8 / 3.8 / 3.7 | 22 / 18 / 17 |
| `hunter` | 8 | 4000 µs | 42 / 41 / 43 | 96 / 54 / 92 | 106 / 87 / 126 | 19.5 / 19.1 / 20.0 | 3.0 / 3.0 / 3.0 | 12 / 11 / 12 |
| `hunter` | 8 | 8000 µs | 42 / 41 / 43 | 96 / 54 / 92 | 106 / 87 / 126 | 19.5 / 19.1 / 20.0 | 3.0 / 3.0 / 3.0 | 12 / 12 / 12 |

## The choice: 2000 µs

- On `calm` the p99 is the round trip plus the interval, so all that smaller packets can gain is 1.5 ms.
- 1000 µs takes 1.5 to 1.9 times the CPU, and its control share of 5.9% is over the limit of 5%. Under attack its p99 is
  lower in some runs and higher in others.
- 500 µs takes nearly three times the CPU and 10% control, and under attack its p99 was mostly worse. I did not find out
  why.
- 4000 and 8000 µs give the same waits, because packets are full before either has passed. They save about a third of
  the CPU on `corvane`, and cost 1.9 ms of p99 on `calm` and 1 to 9 ms on `corvane` (20 s runs).

2000 µs is the shortest of these that keeps control under 5%. Where relays are short of CPU, 4000 is a good trade. The
simulator charges no time for computing, which flatters small packets: on a busy machine their CPU turns into wait.

## To repeat it

    git checkout 0b298bf && cargo build --release -p scree-sim
    time target/release/scree-sim run DIR --seed 7101 --settings '{"packet_interval_us":4000}'
