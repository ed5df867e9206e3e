# Cheap signatures that cannot reach the product

**In short.** `scree-sim` signs with a keyed hash. The hash lives in the simulator's crate and goes in through one function of
`scree-base`, which the linker leaves out of `scree`. A run is the same with either kind, and takes 55% of the CPU.

## The problem

A new router has to be judged on a hundred drawn meshes after each change, and on lone paths for 300 s. Ed25519 took 45% of a run.

## Options

| option | why not, or why |
|---|---|
| a cargo feature | `cargo build --release` builds all programs together and gives a feature to each, so the product would get it |
| a `cfg` flag or a profile of its own | safe, but the ordinary build's simulator stays slow, and everything is compiled twice |
| a kind of key that signs cheaply | keys come from files and charters, so data could switch the product |
| remembering what has been verified | needs no weaker signature, but most signatures are custody, made once and checked once |
| **a function that sets the scheme once for the process** | no data reaches it, and it refuses after the first signature |

The product does not depend on the crate that holds the hash. A test also reads the built `scree` and finds that the function's
panic message is absent, while another finds it in `scree-sim`: so nothing in the product can call it.

Anybody could compute the hash, since it is keyed with the public key. Our attacks sign only through the keys that they hold, so their forgeries
fail as before. An attack on the signature scheme itself cannot be simulated this way, and the simulator's older tests keep Ed25519.

## Result

20 s of load at 40,000 messages a second, seed 1, on a busy machine, built without link-time optimisation. The digests of the two runs' histories are equal.

| workload | CPU with Ed25519 | with the hash |
|---|---|---|
| `corvane` | 37.6 s | 20.4 s |
| `needle` | 19.5 s | 10.5 s |

I had expected more. Of what is left on `corvane`, hashing packet bodies takes 16% and copying them 8 to 10%. Encryption takes 2% and the event queues 2%. The rest is spread over the
protocol's own code. A cheaper hash of bodies would change packet ids, and with them the run, so it was left: a failure found with cheap signatures replays with real ones.

On drawn meshes the slowest runs were not the busiest streams, but those in which many small packets wait at a relay. Each of them added up its link's unanswered offers at each
turn, which took up to 70% of a run. With a running sum, one such run fell from 12.5 s to 2.4, with the same history. 300 s of `needle` take 108 s.

A hundred drawn meshes take about an hour of CPU on a busy machine, which would be two minutes on 32 cores. **But two of them each took over six minutes alone**, so the
whole takes as long. Their relays hold many packets, and look at every one in each turn. That is the first router's own cost, and was left.
