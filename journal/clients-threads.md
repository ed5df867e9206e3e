# The clients' threads, and 4,000 producers

**Summary.** 4,000 producers that send single messages now get the full rate, with a median of 61 to 63 ms and a p99 of 94 to 143, where they had seconds. They had been asleep at the stream's lock.
On `field` the busiest clients' thread is 41% busy, and was 72. **The target of 35% is missed, and most of that gain is more threads:** the work fell by an eighth, and six threads take 0.6 cores more than two did.

    bench/play 'field --producers 4000 --zipf 0'

Runs are on shared virtual machines of 32 cores, without link-time optimisation, for 9 to 12 s. **Each figure is one run.**

## Where the time goes

`field` has about 26,000 requests and 30,000 answers a second, each with a system call of its own. The kernel had 42% of the profile, which on loopback includes the client's receiving and its waking.
HTTP/2, tonic, tokio and our boxed streams had 40, and the stream with its hashing 8. No function had over 3%, and the dearest were first touches of a connection's scattered state. So it is cache misses.

| `field` | the clients' cores | the busiest thread | median wait, ms |
|---|---|---|---|
| before, two threads, on two seeds | 1.47, 1.41 | 0.75, 0.72 | 64.4, 57.4 |
| **Fewer layers**, on the first seed | 1.30 | 0.68 | 62.5 |
| and four threads | 1.74 | 0.46 | 57.7 |
| or eight | 1.99 | 0.27 | 67.2 |
| or four, with huge pages for the heap | 1.79 | 0.51 | 63.3 |
| **Six threads and the new lock**, on the second seed | 2.01 | 0.41 | 55.1 |
| the same with four | 1.66 | 0.53 | 55.2 |

*Fewer layers* is one commit and a small one. A call reads frames straight from HTTP/2, and copies a request once. It encodes its own answers, and is woken once for each and not twice.
It looks at the end of its term only when that has rung, and a connection's short answers share one write.

A thread that is less busy gathers less in each turn, and each waking costs about 35 µs. The kernel alone has 0.6 cores with two threads, so no work in user space could bring two to 35%.

## 4,000 producers

| | saved a second | median, ms | p99 | the clients' cores |
|---|---|---|---|---|
| Fewer layers and four threads, on two machines | 34,000, 40,000 | 1,724, 787 | 3,394, 1,534 | 1.6, 1.25 |
| Eight threads | 29,000 | 2,316 | 5,947 | 1.5 |
| Six, a listener on its own thread, calls woken outside the lock, and `parking_lot`'s lock | 34,000 | 2,648 | 5,034 | 1.7 |
| **The same with a lock that spins, and calls that wait for a lull** | 40,000 | 63 | 143 | 3.9 |
| That, and the lab's producers on six runtimes of their own | 40,000 | 61 | 94 | 4.2 |
| Eight threads, while the host was short of cores | 40,000 | 97 | 154 | 4.3 |

No thread was full in the first rows, at the sender or in the lab. Samples of `/proc/PID/task/TID/syscall` showed why: the clients' threads slept on one futex for half to 70% of their time, and were never in `epoll`.
A request holds the stream's lock for a few microseconds, and a receipt for some hundreds. Every thread falls asleep during the latter. Both locks then stop spinning, since there are sleepers, and each sleep loses about 150 µs.

So a thread now spins for 50 µs first. And while a receipt or a commit has the lock, a call reads no request, which leaves its thread to write answers. The two were not timed apart.

**The listener** shared a thread with producers, and each new connection took two of that thread's rounds. A fifth of the producers then began seconds late. That is read from the table of stages, and was not timed apart.

**The lab is close to its limit too,** at 0.9 cores on each of its four threads. It was not what kept the rate down: with more threads the first rows stayed as they were. It is unchanged.
In the two good runs, nine of the twelve counted seconds had a p99 of 68 to 80 ms, and the others 90 to 163.

## Wrong guesses

- That the load generator was the limit.
- That the standard lock was at fault for waking its sleepers one by one. `parking_lot` does not, and gained nothing.

## One producer

`scree send` over one relay, on two crowded cores, three times each. The clients' threads took 0.45-0.48 s before and 0.37-0.48 after for 500,000 messages of 100 bytes.
For 100 MB they took 0.45-0.50 and 0.37-0.50 in messages of 1,000 bytes, and 0.34-0.36 and 0.25-0.32 in those of 60,000. TLS, Python and Kafka were tested and not timed.

## What stands in the way

| figure | measured | in the way |
|---|---|---|
| The busiest thread | 0.41, where the mean is 0.33 | Connections are dealt at random, and a few producers have most of the messages |
| CPU with 4,000 producers | 100 µs a message, with the spinning | A read and two writes, of which the kernel has 40. **A sender needs about four cores for such clients** |
| The top rate | 314,000 to 370,000 with four to eight threads, of which none was over 0.52 | The mesh thread, at 0.88 to 0.92. Two threads had been full first, with SHA-256 and copies |

Not built:

- **HTTP/2 of our own,** with one task and one block of memory for a connection. By the profile it would save a further quarter. It would replace a much-tested library where hostile bytes come in.
- **Reading sockets only before each commit.** I reckon 0.25 cores on `field`, from fewer wakings and reads. Tokio has no way to stop listening for a while.
- **Acceptances that ride with a later answer,** for [the same reason as before](endpoint-stages.md#tried).
