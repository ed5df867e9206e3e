# Members in the mesh

Each end is to become a Raft group of 1, 3 or 5 members, with a failover in under a second. The mesh knew one machine for each end.
It had to learn of members without any change for lone ends, and without tying the router's coming redesign to groups.

## Names

| option | verdict |
|---|---|
| The seat in `NodeId`'s top byte | **Chosen.** Stored certificates, receipts and evidence keep their bytes, and the transports and rigs, which key everything by `NodeId`, carry members unchanged. |
| A type of its own for members | Safer, and not built: `Connection` would have changed in three crates and four rigs. What is left of its protection is that a further member's `index()` lies beyond every topology. So taking one for its end fails at once, and not quietly. |
| More keys under one name | Link passes hold two keys, and relays would try each on every packet. |

The charter has no new field, since its bytes are signed. Members go among the neighbours and certificates, where they sort last, and
`Charter::links` is the part before them. The addresses that a group uses among itself follow those of the neighbours.

## One switch below all layers

The three layers each keep state for each neighbour. Teaching each about members would have meant three sets of rules for a change of
leader. But all three already cope with a connection that is replaced. So `slide/switch.rs` shows them one connection for each end, and
replaces it when the leader changes. The router, the ladder and the feeds do not know of members. A node with no group beside it has no switch.

Apart from processor time, `scree-sim run` printed the same figures before and after on `corvane`, `field` and `needle`, with one seed each.

## Terms are never remembered for long

The first idea was to rank beacons by term, so that a deposed leader could never come back. That stops a site that has lost its disks
for good: it elects in term 1, needs the far end to learn a higher number, and relays would follow its dead predecessor's clock. So:

- A relay forgets a term with the connection that it came on.
- The far end forgets one 2 s after its last sign of life.
- Beacons are still ranked by epoch, and the term only decides who waits before bidding.

The term is the upper half of the life. Packets, beacons, rounds and seals all carry a life, so no format changed for it.

| what could go wrong | rule |
|---|---|
| A member that is elected again has its statuses taken for old | each term is a new life |
| Relays dole out a deposed leader's packets | the far end drops lower terms |
| A dead leader's claim keeps the fast router off the relays | one clock for a group, and not one for each key. That also keeps spreading at 16 MiB, where it would have taken 80 |
| Relays reveal one earlier term's beacon after another | the epoch starts at the term |
| A paused leader wakes and outbids its successor | it waits a second first |
| A deposed receiver signs a floor, and relays drop chunks that its successor lacks | the origin begins a new round. The plan had missed this |
| A follower lost power, and the relay's connection to it is dead without notice | heartbeats |
| A replaced member goes on reading with the key that it had unwrapped | that key follows from all members' keys. For a lone end it follows from the first alone |

Each has a test, in `testing/fuzz/src/group/tests.rs` or `endpoint/seal.rs`. The six in the middle were also run with their rules taken out.
Two then still passed, and were mended: one's thief was cut off at its first frame, and in the other no epoch ever rose.

Wrapping an acknowledgement's key for ten keys would have outgrown what relays allow for it, and the guarantee's memory proof with that.
Only the packet's origin has any use for it, so it is sealed between the two members, in the lone ends' format.

What replay can still do is what it can do to a lone end. A relay that has restarted takes an old claim, until the leader has heard of it and
outbid it. The leader does not send a beacon at each election to prevent that, since a beacon has every relay dial all its neighbours.

## Warm followers

The simulator has one machine for each end, so commit 0b25bff7 emulates a failover: the end follows for 0.3 s, has its stream restarted
after a power cut, and leads again in a new term. `bench/failover-emulated` there plays two at each end in 16 s, with the whole stream.
That is kinder than a real one. The successor has the leader's own connections with their open windows, and the relays are told of the step down.

The longest wait around a failover of the **sender** follows, in seconds and with the 0.3 s included. Each is the median and range of six, from three seeds.

| the successor has | `corvane` | `field` |
|---|---|---|
| nothing: a restart | 0.62 (0.57-0.80) | 2.38 (2.21-2.49) |
| its links | 0.96 (0.89-1.01) | 1.88 (1.64-2.51) |
| and paths, delays, doubts and exclusions | 0.95 (0.91-0.98) | 1.90 (1.48-2.69) |
| and the pace and the line's limit | 0.53 (0.51-0.56) | 1.61 (1.06-1.87) |
| **and one packet until the first answer** | **0.52** (0.50-0.57) | **1.35** (0.73-2.06), of 14 |
| everything: a mere pause, which is the bound | 0.45 (0.41-0.49) | 0.81 (0.73-1.06) |

For the **receiver**, a restart gave 0.48 (0.44-0.54) and 1.49 (1.20-1.90), the chosen design 0.44 (0.44-0.46) and 0.79 (0.55-1.43, of 14), and a pause 0.42 and 0.74.

**Paths alone gained nothing,** though they were what the plan had asked for. A trace showed the successor on a good path at once, sending 4 KB in its
first round trip and doubling from there, since a backlog of over 2 MB is taken for the end of a pause. What a follower needs is the rate.
Why warm links alone are slower than a restart on `corvane` was not traced further.

**Sparing the successor its first flood was wrong.** The fourth row without it gave 0.58 on `corvane`, and 1.67 (1.00-3.44) on `field`. Leaving out the line's limit too gave 2.38 (1.45-3.44).

**At full pace the successor sent its backlog before the far end would take any of it,** and its handshake took longer. Over the same 14 failovers of `field`:

| | median | worst | over 1.5 s |
|---|---|---|---|
| the fourth row | 1.55 | 2.44 | 7 |
| the pace, the line and the exclusions, with no paths, delays or doubts | 1.34 | 2.11 | 2 |
| the fifth row | 1.35 | 2.06 | 5 |

So on these meshes paths still show no gain, since one flood finds as good ones, and so few runs cannot show that they do no harm. They are kept for
meshes too large to flood at once, where they also carry the working set over. That was tested but not timed.

**The aim of no wait over 1.5 s on `field` is not met.** In the runs that were traced, the router was losing 26 to 44% of its packets there before the failover, with the oldest data up to
half a second old, and its pace at the limit of the line. So it has little to spare for a backlog.

## Left for the wiring

- Remove the refusal in `Config::identity`. `stream::Identity::new` and the endpoint compare `charter.node` with an end, and need `.end()`.
- Call `Port::lead(now, term)` at each election, before the first status or item, and `Port::follow(now)` on stepping down. Both are void for a lone end.
  A deposed leader has to step down within a second of its own running time. `follow` builds a new router, so that `lead` need not.
- Send `export_routes` to the followers about ten times a second, and give it to `import_routes`. Put the docket's exclusions to the port again after `lead`.
  A port that steps down forgets its counters, and any conviction that has not been polled.
- The office issues members' charters from a roster that lists them, each with a `peer_address`. No command adds a seat, `init` and `topology.json` know no
  `members`, and members get no config. The office does not yet sign the consensus core's own roster.
- To grow, give the new charters to all relays and to the far end first. The lone end then goes on, and becomes a member at its next start.
- The lab's wires and the simulator index by `NodeId::index`, and need `.end()` or a machine for each member. The corrupt relays have never met a group.
- A new leader starts with the fast router, even if its predecessor had given up on that. Only the router's state is handed on, and not the ladder's or the turns'.
