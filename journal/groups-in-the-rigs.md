# Groups in the rigs

**Summary.** The lab, the simulator and the witness knew one machine for each end. All three now play groups, and the lab does so across hosts and on the kernel network too.
No run lost a message or gave a wrong answer. [One stall](#a-stall-that-is-not-explained) is not explained.

## Decisions

| question | chosen | instead of |
|---|---|---|
| Where a link's faults become a member's | The injector gives each pair of machines its own cell on the board, and flapping is seeded by the ends' names. The wires did not change | One cell for an end. A member's power cut would then have silenced its peers' links |
| How tables hold members, whose indices lie beyond the topology | `ByNode`, which takes `NodeId::index` and keeps eight more entries in front | Maps, which would put a search into each of the simulator's events |
| How `run` finds the leader | It asks each health check every 10 ms | The product's client. The checker must know the leader to strike it, and should not share the code that it judges |
| How the witness finds it | It does not: each call goes to a random member | Health checks. This way followers, deposed leaders and replaced machines are asked all the time, and their answers are judged too |
| When `run` lets an accepted count go back | Only if a majority has lost its disks since the oldest unsaved message fell due | Asking the group who has caught up, which would trust what is being checked |
| How a member's host comes back after a real power cut | `host --again`, and the injector repeats the events that last | Plain `scree` on those machines, which has no faulty links |
| Groups in the simulator | Only with the real stream | A stand-in for elections above bare ports. [That was tried](members-in-the-mesh.md#warm-followers), and was too kind |

## Results

The machine had a load average of 100 to 400 throughout, so waits are upper bounds at best.

| check | result |
|---|---|
| storms with three members, seeds from 65100, on four commits up to 4147f9b | 21 seeds held, 11 of them at that commit, and none failed. The aim was 100. Of 38 plays 14 were void, which left six seeds without a verdict. Six of those plays were on cores so starved that threads stood for 3 s. Two others were traced: a receiver's new leader was still taking in a backlog over narrow links |
| storms with five, at b03dd1b | 2 seeds held and 1 was void. The aim was 20 |
| `scree-sim chaos --members 3`, and `5` | 200 of 200 storms on the first commit that ran, and 80 of 80 at 4147f9b |
| the drills `failovers`, `member-replaced` and `growth` | each passed both of its plays, the second at 4147f9b |
| the demo, with 600 relays at the full rate | the longest wait of its two failovers was 0.69 s |
| each leader loses power on `corvane`, where a sync takes 30 ms | 1.2 and 1.0 s |
| four handovers; a restart of all six; both leaders lost on `field` | every message was right. The waits decide nothing, since they were over 0.7, 0.8 and 9 s before the first fault |

The last three rows are one run each, at aef045e.

## A stall that is not explained

Ten network namespaces stood in for ten machines, on four crowded cores. Members were killed, cut off and replaced from outside, and at the end both leaders were cut off at once.
In two runs with 40 relays the stream was a trickle by then. Both successors were elected within a second, and then **stayed catching up for 16 and 17 s.**
With 10 relays, which those cores could carry, the same fault cost 0.41 s.

My first mesh was itself at fault: a siege of 40 relays that spares 16 doors corrupts all the rest, so there was no honest path. But the second run had no corrupt relay.
Three guesses did not hold in the simulator:

| guess | longest gap |
|---|---|
| Both ends failing over at once, in a siege (60 times) | 0.8 s |
| Successors inherit the beliefs of a leader whose relays had swallowed, delayed or throttled everything | 0.3 s |
| They inherit round trips of seconds, or take over from the guarantee layer, and their first packets are lost | 2.0 s, and 1.9 with no failover |

So it seems to need relays that are short of CPU, as [the collapse on machines](collapse-on-machines.md) does. Relays also refused a member's calls as too frequent just then, which was not followed up.

## The check of c790ce3

This was the last commit with only lone ends. Somebody who wrote none of it played it, with seeds from 65000, in a build without link-time optimization.

| check | result |
|---|---|
| 600 relays at the full rate | **1 of 4.** No record had a violation, but three cases missed their rate. `corvane` saved 38,525 a second. A minute after a pause of the receiver, both cases saved about 2,300, which is N35. Compilers filled the other eight cores. It was not played again |
| the drills | **8 of 15,** and the other 21 were not played to their end. Seven waited 90 s in vain for a refill, two at a time on four crowded cores. Four of those counted unread messages as lost. Their meshes were started again, and then gave every one |
| storms, seeds 65000 to 65023 | 24 of 24, four after a void play. 1,644,177 messages, 1,941 faults, and no gap over 12.4 s |
| promise 4 in the simulator | 28 of 28 |
| the scripts of the known bugs | 39 of 44. Four describe behaviour that was since changed on purpose. `healed-path` ran out of time, and was not played again |

The lesson is not new: on cores that are short, that commit's fast router falls to a trickle and stays there. That is a fault of the product and not only of the rig.
