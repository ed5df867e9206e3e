# Attacking the fleet's calls

**In short.** A gang with 400 relays' keys could not forge a change or a roll call, roll a change back, or make a dead relay pass for alive.
The attack found two stoppages, both mended. The gang can still raise an idle relay's cost from 0.12% of a core to 0.9%.

It was made by somebody who wrote none of [the membership log](membership-log.md) or [the roll call](fleet-view.md), and who then wrote the two mends.

## Method

`bench/fleet-siege` runs both endpoints and 199 relays of 600 as plain processes, each on a loopback address of its own, with about 32 links each. One relay is dead.
[The gang](../bench/gang.py) has the keys and addresses of the other 400, and its own encoding of the messages. Under each attack the script calls the roll, measures for 20 s, publishes the whole mesh afresh and sends a message.

The stream is otherwise idle, links do not flap, and calls have no delay. So what depends on a round trip was played in `crates/mesh/tests/gossip`.

## Results

One run of 5ae2a42, with seed 80462, on 16 cores of a machine with a load average of 260. Shares are of one core, and a relay's is the mean of all.

| attack | calls a second | roll call, to the last honest node | change, likewise | a relay | its gossip | the sender's gossip |
|---|---|---|---|---|---|---|
| `quiet`: passes nothing on | 0 | 3.4 s | 2.3 s | 0.12% | 0.03% | 0.05% |
| `plead`: claims to have nothing, feigns progress and asks to be called | 821 | 3.3 s | 1.4 s | 0.65% | 0.48% | 0.46% |
| `drip`: one true reply a second, with the highest numbers and markup for its report | 1 | 2.5 s | 2.5 s | **0.93%** | 0.65% | 0.62% |
| `forge`: blocks, roll calls and the dead relay's reply under each key, and old volumes | 1,439 | 3.9 s | 2.8 s | 0.30% | 0.12% | 14% |
| `crowd`: holds the sender's 128 places with true replies, among strangers' empty calls | 854 | 3.8 s | 3.0 s | 0.47% | 0.30% | 13% |

No relay grew beyond 17 MiB, and the sender reached 44. An earlier run, with seed 80461 and a slower gang, held too until its last change, which is the first stoppage below.

## What it found

**A debt outlived its volume.** A neighbour gets three free copies of the log, and then 512 bytes a second in this mesh. Those copies were counted across volumes, so a few restatements within minutes used them up.
In the earlier run no relay had the seventh change after 30 s. The first guess was the crowd, and was wrong: beside a quiet gang, the ninth restatement in a row took 27 s, and the tenth reached nobody in 30 s.
It takes more than three because a node turns to its other neighbours. Each volume now brings its own copies, and 14 in a row took at most 2.5 s each. Only the root can begin one, so a liar gains nothing by itself.

**A crowd kept roll calls and replies out.** Where empty calls displace each other within a round trip, a caller has to begin with news, and only a block could be that beginning.
So for as long as a crowd at the sender lasted, every relay passed for silent and no change was confirmed. At the limit of 1,000 calls a second that takes a round trip of 128 ms, or less once true replies hold some places.
A call that follows an answered one in vain now begins with whatever the neighbour lacked. After an unanswered one it does not, since a roll call has 22 KB, and a neighbour that is down would use up its copies.

## What is left

**Dripped replies keep the whole mesh calling.** Each reply is news, and each node then calls every neighbour. Routine roll calls of 600 relays are about 380 s apart, so 400 keys suffice to keep that up for good.
The pace of 20 dials a second bounds it, as it does pleading, but at over four times the 0.2% that an idle relay is meant to take.
Leaving late replies to the rota would end it. That was not built: it would also slow the replies from the far end of a long path, and pleading would cost as much as before.

## Fuzzing

`membership` takes the log as a file. `gossip` has steps for each of the five messages, on calls in both directions: raw bytes, true messages with a flipped bit, any summary, and any report under a neighbour's true signature.
