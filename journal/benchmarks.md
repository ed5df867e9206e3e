# Benchmarks from this repository alone, and beside NATS

**In short.** Each headline figure and target has one command. Set beside a JetStream that syncs each write, a group of three has many times the rate and a far shorter failover.

## Workloads

The reference workloads came from a script that is kept with the independent audit. `bench/workload` is a port of it, and wrote the same bytes for nine workloads on one seed.
Writing them with the lab's `Recipe` would have saved the script, but every published seed would have meant another mesh.
`--peace`, `--still` and `--stolen` each isolate one cause. `bench/play` judges by the lab, and `--waits` adds the line that `bench/plot` draws.
`bench/targets` lists the rest. Two rows still need the outside scripts: the drawn workloads, and the log of 30 days.

## NATS

| choice | why |
|---|---|
| nats-server 2.10.27, from Debian 13 | Debian 12's 2.9 cannot sync each write. Later versions were not tried, and may gather syncs |
| `sync_interval: always`, and its default as a second row | by `strace`, 2,000 messages then took 2,000 syncs of the stream and 1,854 of Raft's log on each server. That sets its rate |
| the official Rust client, with 4,000 messages under way, at the leader | a client that waits for each answer would measure only itself |
| it sends again after 1 s of silence and pings every 0.5 s | with the defaults of 5 s and a minute, the failover would be the client's |
| an id on each message, and only the oldest is tried after a silence | otherwise a later message can pass a lost one |
| failovers at 200 messages a second | both systems carry that |
| a frozen leader as well as a killed one | a killed process closes its connections, which Scree's members act on at once. A power cut does not |
| a package of its own for the client | the product's builds need nothing of NATS |

Scree does more for each message: two groups sync it, and a relay lies between them. The client's timer adds up to 1 ms to the waits of both.

One run each, on 16 cores and a disk that builds kept busy, so only the ratios mean anything. Every message was read back once and in order.

| | Scree | NATS, synced | NATS, not synced |
|---|---|---|---|
| 200 a second: median, p99 | 18, 46 ms | 8, 65 ms | 3, 7 ms |
| offered 40,000 a second: rate, p99 | all, 172 ms | 500 a second | all, 87 ms |
| longest wait with the leader killed | 87 ms | 4.4 s | 4.7 s |
| with it frozen | 352 ms | 6.7 s | not run |
