# An idle stream rests

**In short.** An idle stream took 5.3 GB a day of the sender's line, in 25 empty packets a second, probes and pings. It now sends one packet in 0.6 s while nothing is lost.
Idle further streams send nothing back but one repeat a minute.

Real processes over emulated links, both ways together, for 30 s after 20 s of rest:

| GB a day | Before | With a pause of 0.4 s |
|---|---|---|
| One relay | 5.3 | 0.63 |
| The same, and a reader that wants heartbeats | 5.8 | 1.0 |
| Three paths | | 1.2 |
| A satellite link that loses 0.5% | | 1.2 |
| An LTE-like link | | 5.6: it never rested, since each late reply counted as trouble |

A frozen sender was named after 1.6 s on the first two rows, both before and after. Then the pause became 0.6 s, and a late reply ceased to count as trouble.
**That was not run on real processes.** The simulator takes under 0.5 GB with one relay, to which the watch's checks add about 0.1.

## Choices

- **Only a calm stream rests.** A lost packet keeps it awake for 8 s, and data for one. Where links flap it never rests, so a command meets fresh paths as before, at the old cost.
  A late packet wakes it, but does not keep it awake: under jitter one of 25 a second always is.
- **The far end's news does not wait for the next packet.** Relays pass on further answers only until a packet's deadline. A heartbeat is promised within 250 ms and a round trip, so each resting packet's deadline covers the pause.
  No relay had to change. Staying awake while the receiver asks would have cost 3.6 GB a day, by arithmetic.
- **It visits the far end's links,** one in 2 s. Without that, a second receiver off the path was never heard, which a test showed.
- **Further streams' statuses** are repeated for 8 s after anything has happened to one of them, to the far site's, or to the far end's incarnation. The site `receiver` then has no paths ready,
  so it starts from the planned paths of the packets that have just come. In a simulated siege of 60 relays it sends no packet for 20 s, and the next messages are saved within 0.44 s, on one seed. That took 1.2 s while the router started as it does after a pause.

## Not shown

The core that three idle streams took across 600 real relays was not measured again. In the simulator the attack's own frames vary by more than that.

A link that loses packets sends short ones two or three times, which doubles the idle cost. Each answer also repeats the receiver's whole status.
