# What was tried beside the fixes of the search

| suspicion | what was done | result |
|---|---|---|
| The search's new brakes cost the main job its rate | `corvane` for 16 s on `busy16`, simulated, with an earlier form of them | 39,900 a second and a p99 of 84 ms, against 40,000 and 122 before |
| The search also holds back 6,000 relays on machines of one core | That case for 6 s, with the brakes and without | The same to the message, so it is not the cause. The flooders' own processes and their packets' way through the tunnel take 38% of a core before a relay reads any |
| Neighbours that flood an honest relay's line | Checked [the argument](bugs/g10-gaps-in-the-proof.md) | It stands: the queue lies before the node |
| Four neighbours that never sign fill a relay's buffer | Read `slide/forwarding.rs` | They leave 70 KB, but only while the origin routes 6 MB to them through that relay within one deadline. The fallback modes have a budget of their own, so no promise rests on this one |
| Recorded packets and floods, raced acknowledgements, feigned full lines | Read the same, and `slide/timed.rs` | All are the fast router's, whose packets relays drop during a fallback turn |
| Hoards get a long honest link cut off | Not tried again | It [takes megabytes of new signed packets](bugs/c8-common-bound.md) in each round trip, and is still a gap in the proof |
| Gossip and a ring of replays cost CPU | Read their measurements | Gossip has a thread of its own, and the ring needs 65,536 packets that one relay has shed within their timetables. Neither was tried |
| A trickle of a minute after a takeover and a restart of the receiver | Not played | |
