# Real transports and CPU in the simulator

**In short.** The simulator can run the product's TLS, QUIC, parity and choice of transport, charge measured prices for work, and have
threads wait for cores. On a quiet host it then gives the measured waits, crossings and cores with nothing fitted. It shows both the gain
of coding over QUIC and [its collapse on rented machines](collapse-on-machines.md). Where the cores are full it is still too kind: it
does not show the collapse of `ceiling`.

## The problem

Coding across paths over QUIC had a simulated p99 of 55 to 64 ms on `field`, 91 to 117 on a real host, and seconds on 23 machines.
The simulator's QUIC had no window, and work took no time. So it could not judge a new data path.

## Choices

| question | chosen | not chosen |
|---|---|---|
| Where to cut | Below `Wire` and `Datagrams`, as the lab does. Only the kernel's TCP is a model | QUIC alone. That would have missed TLS's records, the limits on dials and the moves between transports |
| Time and chance | The wire hands up a `System`. Its seed reaches quinn's generator and one nonce | Seeding keys, cookies and connection ids too. They change bytes but no lengths, so a run replays without |
| Ciphers | The real ones | Cheap ones. The profile is flat: AES and handshakes are under a fifth of a run |
| Costs | Counted steps at measured prices | The simulator's own CPU time. It does not replay, and has warm caches and no kernel |
| Cores | One queue for each machine, and no preemption | Threads that wait for one particular core (1526a76e). It changed little, as below |
| The model of the transports | It stays, as the default and for the older tests | Deleting it. 20 s of `field` take 23 to 31 s with it, and 70 to 104 without |

With the model and no machines, four workloads gave the same digests and frames at 0f260c60 as at 5d7c667. They included overload and a restart.

## The prices

Commit e98546a3 reads each thread's CPU clock around each section of a lab node, and counts what the section did. Its
`calibration/fit.py` fits the prices by non-negative least squares, over each second of each process. They come from four runs of 10 s
on five cores: `calm` on either transport, `field` at 10,000 a second, and `field --peace` at 4,000. Where relays and endpoints differ, the
price is nearer the relays'. The router's price is what was left of the sender's thread, for each copy. All of these were set before the
first comparison on the rows below, and not changed after it. [`prices.rs`](../testing/sim/src/cpu/prices.rs) lists them.

**A call costs far more than its bytes.** To write and read one frame over TLS takes 86 µs and a turn 30 more, while 57 KB add 76. My first
guesses, from benchmarks with warm caches, gave `field` 7.2 cores where it takes 11. With all 32 cores busy, calls cost 10 to 50% more again.

The times of syncs, of the clients' hops and of waking, and the cores of gRPC and the load, are estimates from profiles of 5d7c667, whose
seven syncs they model. Only the length of a stall is fitted, and `host32` has none. The rows of `busy` are from 0f260c60.

## Simulated against measured

Simulated: the protocol of 5d7c667, at 71c8d8de, on seeds 1 to 3, for 20 s (10 s at 200,000 a second, and 8 for `ceiling`). Measured:
5d7c667 by the audit, on other seeds. *Code* is that commit's prototype with `X_RESUME=1 X_CODE=1 X_MMAX=2`. Times are in ms.

| `host32` | median | measured | p99 | measured | crossings | measured | cores | measured |
|---|---|---|---|---|---|---|---|---|
| `calm` | 38-39 | 36-38 | 40-41 | 41-44 | 6 | 6 | 5.4-5.5 | 5.4-6.0 |
| `corvane` | 45-50 | 48-51 | 51-58 | 59-67 | 15-16 | 16-17 | 9.0-9.6 | 9.2-9.7 |
| `field` | 100-169 | 86-124 | 368-558 | 309-591 | 14 | 14 | 10.4-11.6 | 10.6-11.9 |
| `field --peace` | 61-64 | 62-64 | 68-99 | 75-139 | 13-14 | 14 | 9.5-9.7 | 9.4-10.5 |
| `field --line 600` | 1,530-3,440 | 1,960-3,200 | 1,820-3,770 | 2,600-3,720 | 10-12 | 10-11 | **9.1-10.9** | 7.9-9.0 |
| `corvane --rate 200000` | **65** | 93-110 | 139-195 | 176-300 | 11 | 12 | 17 | 16-18 |
| `field`, code | 69-72 | 75-78 | 163-188 | 164-285 | 14-15 | | 13.5-14.0 | 12.8-13.0 |
| `field`, code over QUIC | 66-68 | 69-81 | **74-90** | 91-117 | 14 | | 13.3-14.2 | 12.9-13.4 |

Short tails come out 10 to 20% too low, so leave that much room under a target. By itself, each part does this to `field`:

| | median | p99 |
|---|---|---|
| the model | 59-70 | 219-289 |
| the real transports | 70-81 | 274-316 |
| and `host32` | 100-169 | 368-558 |

**The misses are where the cores are full.** All but the first `ceiling` were measured on a host with other work, which was not recorded.
"Again" is one new run with a raised priority, of 16 s, or 8 for `ceiling`.

| | measured | simulated |
|---|---|---|
| `field` on 16 cores, p99 | 1,620-3,270; again 1,056 | `host16` 398-599; `busy16` 316-563; `host16 --other-cores 5` 389-1,235 |
| `field` on 12 cores, p99 | again 1,025 | `host12` 363-837; `busy12` 1,668-3,103 |
| `ceiling` on 32 quiet cores, saved a second | 275,000-307,000 | 389,000-390,000, and 387,000-388,000 when 800,000 are offered |
| `ceiling` on 13 cores | 71,000-101,000; again 139,000 | `host13` 220,000-239,000; `busy13` 165,000-199,000; `host13 --other-cores 3` 155,000-160,000 |

The cliff is there, but comes later: with six other cores of 16, one seed of an earlier build had a p99 of 4,014. Too few packets are late:
on seed 1 of `ceiling` the sender calls about 1% lost at most, and the real one 6 to 15%. I blamed the single queue, since real relays waited 190 to 270 µs for each turn
while a fifth of the 16 cores was not theirs. But with `X_STICKY=1` at 1526a76e, `busy16` gave 441-589 and `busy13` 184,000-195,000. Preemption in mid-turn, the
endpoint's lock and a shared disk are still untried. **Judge overload with real processes.**

**Narrow lines** now fail as real ones do. This is the share of the line over four relays in a row, from 30 to 90 s, on three seeds and in one run of the lab:

| | model | `auto` | lab | `tcp` | lab | `quic` | lab |
|---|---|---|---|---|---|---|---|
| 2 Mbit/s | 56% | 8-12% | 5% | 40-45% | 30% | 6-8% | 5% |
| 4 Mbit/s, and one link loses 5% | 45% | 10-13% | 11% | 38-47% | 34% | 7-10% | 7% |

## What it found

- **Over 200 relays in a row at 1 Mbit/s, promise 4 is broken.** The model saves 74% of the path with a gap of 19 s. The real transports save 2% with a gap
  of 82 s, and real processes saved nothing in 85 s. It is the same when held to TCP, and worse on QUIC. My guess is that frames which share a record or a packet wait
  for its last byte at each hop. The other 27 cases that this one was played with hold.
- **The search's handshakes stop 600 relays on two cores.** `busy.rs` allows a gap of 3 s, at its rough prices. `host2` gives 6 s, which is the whole run, and real processes stood for
  4.9 s, until the gang was healed.
- **One core does not carry 200 relays at the full rate,** if `fleet` is right. Under the hunter, 20,000 relays saved about 3,000 a second in an earlier build, where free work
  gives all 40,000 and a p99 of 49 ms. The gang's own work counts in that. 200,000 relays saved 9,700 in their second second, which took 5 minutes and 10 GB to simulate.

## Not modelled

The kernel's TCP is the lab's formula, so idle links do not go cold. Corrupt relays pay the prices of honest ones. The router's price does not grow with the mesh,
and coding has none of its own. With `--whole`, the disks and clients take only their signatures and a fixed share of cores.
