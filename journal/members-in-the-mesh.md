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

Each has a test, in `testing/fuzz/src/group/tests.rs` or `port/seal.rs`. The six in the middle were also run with their rules taken out.
Two then still passed, and were mended: one's thief was cut off at its first frame, and in the other no epoch ever rose.

Wrapping an acknowledgement's key for ten keys would have outgrown what relays allow for it, and the guarantee's memory proof with that.
Only the packet's origin has any use for it, so it is sealed between the two members, in the lone ends' format.

What replay can still do is what it can do to a lone end. A relay that has restarted takes an old claim, until the leader has heard of it and
outbid it. The leader does not send a beacon at each election to prevent that, since a beacon has every relay dial all its neighbours.

## Warm followers

MEASUREMENT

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
