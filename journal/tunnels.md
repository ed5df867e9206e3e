# Tunnels

Grid software speaks TCP. The streams already give order, and each message once, through restarts of the endpoints. So `crates/tunnel` has no
sequence numbers and no resends. It had three problems of its own.

## How old a byte is

A breaker command that is delivered late is worse than one that is refused.

| Option | Why not, or what it costs |
|---|---|
| The message's time of acceptance | It leaves out the wait in the producer while the site's own endpoint is down. |
| The sending tunnel's wall clock | A far clock that is 5 s behind delivers stale commands, and one that is 5 s ahead delivers nothing. |
| **A lower bound of the far machine's clock** | Each frame has its sender's `CLOCK_BOOTTIME`. That plus the time since, less a thousandth for drift, is never ahead of it. Ages are overstated by the quickest recent trip. It takes a greeting every 30 s. |

Stamping bytes when they are read is not enough, since they wait in the kernel while the tunnel is paused. Linux's receive timestamps are of the newest
segment, which is the wrong end. So a quiet socket and the listener are looked at every 50 ms, and bytes count from the last look that did not find them.

Time for which a writer is pushed back does not count. If it did, the kernel's buffers alone would reset every transfer on a narrow line. A writer waits only while
its own earlier bytes are under way, and those age, as credits do. What is left: bytes behind a full window can outlast two outages that each stay under the limit.

## The window

50 MB/s over 40 ms needs 2 MB, which at 5 Mbit/s is a queue of 3.2 s, and two connections would then be reset. So no fixed window does. Each starts at 16 KiB, and doubles
while credits come back within an eighth of the greatest delay. A limit relative to the least round trip was not built: a latecomer takes the queue for the path.
In the model in `window.rs`, that uses over 90% of lines from 0.24 to 960 Mbit/s, and no byte waits 2.5 s.

One pool of 64 MiB bounds all windows. A connection may have an eighth of what is free, so the sixteenth stuck reader still finds a megabyte.

## The budget

The two sections above describe 0.6.0. Independent tests then lost bytes, reordered connections and reset whole lines with no fault at all, and the tunnel was rewritten as one task over all sockets.

| Option for the shared line | Outcome |
|---|---|
| One window, steered by the credits' delay | Not built. Credits also measure the far program, so one stuck reader would slow everybody. |
| One window, steered by the far tunnel's acknowledgements | Not built. Transfers in both directions would each take the other's queue for their own. |
| **As much unsaved as was saved in the last two round trips and 200 ms** | It doubles each round trip, cannot overshoot, and decays in a pause, with no rule for any of those. The same meter sizes each connection's window. |

Commands have half a budget of their own. A free pass for each connection's few hundred bytes would have been 160 KB for 256 of them, or 5 s on 250 kbit/s.
A gap counts as an outage only from a quarter of the limit on. By reasoning, a lower threshold would add up a narrow line's ordinary repairs until a long transfer was reset.

For a slewed far clock, a wide allowance for drift would have cost 3 s after 30 idle ones, or a handshake before each first connection. `CLOCK_MONOTONIC_RAW` with the suspended time added costs nothing.

`test_seeded_stories` held on seeds 1000 to 1999, on a wide, a narrow and an interrupted line, and on 2000 to 2999 after [the changes for slow lines](bugs/tunnel-resets-transfers-on-a-slow-line.md). Through one relay on three busy cores, without link-time optimisation and in turn:

| | 2c3666fd | rewritten |
|---|---|---|
| A byte there and back, median in ms | 6.6, 13.2, 5.1 | 7.2, 6.6, 6.0 |
| A new connection with one byte, in ms | 9.2, 17.1, 8.2 | 17.3, 10.9, 8.2 |
| 400 MiB on one connection, MB/s | 103, 93, 112 | 61, 98, 111 |

Those cores were too busy to show a difference. On 1 Mbit/s a command still waits up to 1.3 s, since the measured round trip includes the queue of the budget's floor.

## Restarts

A tunnel reads from "now", and takes as its peer only a run whose greeting names its own run. So nothing from before its start can open a connection.
Sockets have a linger of 0 from their creation, which makes a killed process reset them. The first draft answered every greeting that named another run at once, and
with two tunnels of one name that would never have ended. It confirms as `tunnel.NAME`, since a tunnel named like a real reader would have confirmed that reader's messages.

## Figures

From `bench/tunnel`, on 16 cores of a machine whose load average was about 100, with 600 relays and no link-time optimisation. `main` was idle.

| Case | Runs | Target |
|---|---|---|
| 1,000 MB on one connection through `calm`, with a round trip of 25 ms | 89.6, 84.5, 97.6 MB/s | 50 |
| Select and execute through `corvane`, with a round trip of 30 ms: three runs of 334 | All 1,002 were executed, and c104 reported success for 1,000 | All |
| Their median | 129, 128, 121 ms | |
| Their p99 | 593, 452, 341 ms | 170, so it is **missed** |
| The same through one relay without delays | 3,000 of 3,000 | |
| The same with no tunnel | 9,992 of 10,000 | |
| Four relays, one run: 20 MiB beside 40 stuck readers | 3 MB/s. The tunnels' peak memory was 19 and 79 MB. | |
| Four relays, two runs: eight greedy connections on a line of 20 Mbit/s | 15 Mbit/s, and no reset | |

c104 2.2.1 fails some operations by itself, as the last row shows: it timed out on selects whose answers it had received. The frames of the two failures on `corvane` were
not recorded, so they are not proven to be c104's. They were no lost commands, since the substation executed all 1,002. Nor can a tunnel skip an answer and go on, so
either c104 overlooked it, or it came after c104's 5 s, or the connection was reset. `bench/tunnel c104` now compares both sides' frames, and counts the failures that were
answered in time. With no tunnel at all (`bench/tunnel bare`), 12 of 4,000 operations failed so on a busy host, all at the select. The run through `corvane` has not been repeated.
The cause of the tail was not traced. The tunnel sets no timer on a byte's way, so the guess is a lone packet that
is lost to a corrupt relay, on a router that has little traffic to learn from.
