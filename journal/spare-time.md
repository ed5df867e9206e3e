# Floods and beacons in spare time

**The problem.** A flood, a beacon or a roll call reaches every relay at once, and has each wake or dial all its neighbours. That costs a core the same in a mesh of any size, and the lateness
brings on more floods. When an end returned from a pause, 45,750 beacon frames took 13 of 16 simulated cores for the first second, just when the router tried its first paths.

**The principle.** What goes to everybody takes only the time that a core has to spare, and wakes no more of a vast mesh than [the sweep](confining-the-fallback.md) allows.

- A relay tells three neighbours at once, and the others as [chores](../crates/mesh/src/slide/chores.rs), while its timer is at most 5 ms late. A turn's beacons carry the clock, so only their dials wait.
- A relay's gossip thread has a tenth of a busy core.
- Above 1,024 relays the router floods only once the fallback modes have the whole mesh.

## Figures

One run each unless two are given, on a host with a load of 60 to 700. No run broke a promise.

| | before | only the dials wait | chores |
|---|---|---|---|
| Simulated `field` on `host16`: saved in the first second after the sender's pause of 20 s | 22,312 | | **76,102** |
| The same in the first two seconds after the receiver's | 7,160 | 45,610 | **70,020** |
| 1,200 real relays on three cores, 100 messages a second, after an outage of 32 s | still 43 s behind when the load ended | | caught up in about 5 s |
| 400 real relays on three cores, 5,000 a second: the worst second's p99 in a roll call | 6.9 and 7.7 s | | 1.1 and 2.0 s, with the gossip's lower share |

| A lone path among sinkholes, simulated with free CPU: the longest gap on four seeds, s | before | chores | and no floods |
|---|---|---|---|
| 1,100 relays | 3.2, 1.1, 2.3, 1.4 | 2.5, 1.0, 2.2, 1.0 | 2.3, 0.8, 1.3, 1.3 |
| 2,000 relays | 2.0, 1.9, 1.5, 4.0 | 2.9, 2.5, 1.5, 3.3 | 1.8, 1.7, 1.3, 3.0 |

So a vast mesh loses nothing there without floods. **The cost** is a path that only a flood finds, such as one far slower than all others: it now waits for a fallback mode from 1,025 relays on, as it did among 20,000.
Without floods, a router that had never been answered still waited for up to a minute for one's answer, and skipped the scheduled mode. It no longer does.

## What failed, and what stands in the way

- **A wrong guess: that handshakes were the load.** With only the dials waiting, 2,000 simulated relays on ten cores did no better after an outage. Handshakes then took 0.7 of their 7.9 cores.
- **Those 2,000 still save next to nothing in the 9 s after an outage of 12 s.** With free CPU they are back within a second. The scheduled mode's own search takes 7 of the 10 cores,
  and earns 4,800 strikes on sound links. [Leaving confined beacons to spare time too](patches/confined-beacons-as-chores.patch) changed neither.
- **64 relays on one core still start slowly.** Their chores hardly ran. The router's trials filled the core with 300 offers a second, and then reliable flooding did. A relay cannot tell those from data.
- **The receiver's return still takes over a second** on `host16`: 3,620 messages are saved in the first.

## Stalls of an end

On 100 machines, a sender from which 55% was stolen halved the stream although it used one core of eight. **That was plain starvation:** 55% of eight cores is 4.4 stolen for one used, so its threads ran for a fifth of the time that they wanted.

Stopped for 55% of the time in bursts of 5 to 100 ms, a real sender held 15,000 messages a second and a simulated one 40,000. Stopped for 40%, it closed no more links than without, so the links needed no change.

| 6,000 simulated relays, `host32`, 40% of the time stopped | p99 of a second, ms | packets lost in the run | new connections a second |
|---|---|---|---|
| nobody | 42 | about 7% | 290 |
| the sender | 120 to 270 | 15% | 230 to 310 |
| the receiver | 190 to 330 | 24% | 560 to 760 |

The router takes both silences for losses, and the receiver's for a reason to search.

## Idle relays and flooders' victims

200 real relays with a membership log, on three busy cores, with both ends killed. Seven flooders took 13% of a core, and their 67 honest neighbours **3.4%, against a target of 3.**
Idle, the 200 take 1.2% of a core in the first minute after a change, and **0.3%** from then on, against a target of 1.
The held calls' probes wake nobody, but they are 720 segments a second, which a host pays for in its kernel and any tunnel.

A flooder on a link in use is still not shed. An allowance for each packet that comes in that name would do, but reliable flooding's frames need one too, and that was not built.

## The injector's lag

It was 1 to 8 s on 100 machines. By reading, each event waited for a host's reply, behind a walk of 200 processes' files every 10 s, in a process that queued for its core like any relay.
Now hosts get the timeline 2 s ahead, their lab process comes first, and the walks are rarer in a large mesh. The changes were not timed apart. On 100 machines the median host's longest lag is 24 ms, and the worst's 343.
