# One interface for the layers

**In short.** The turns were one file of 520 lines, in which every rule could reach every field. Now an arbiter carries out what one policy for each layer decides, and the port drives the layers through one trait.
The rules are the same but for one, and the 30 tests of the old file pass unchanged. The router keeps its own trials.

## Fewer rules, or the same rules apart?

I looked for one rule to replace them all, such as sharing time by each layer's last rate. But the bound on a stall, the 150 s between turns of spreading and the trials each answer an attack that has a test, and the proof counts on them.
So they stay, each with its layer. This made the code longer, by its imports and interfaces.

`renew` had a case for a backlog to which less than a tenth was added. Now any layer whose rate is not known to be fair must have worked off half, whatever was added. One that gains while more comes in also carries what is offered, which renews it anyway.

## Merging the router's trials into the ladder

Both look for a path without believing reputations. With the trials turned off, so that the ladder does all searching (`needle`, simulated, one seed):

| gang | with trials: first message, Mbit/s from 15 to 30 s | without |
|---|---|---|
| sinkholes | 2.1 s, 188 | 2.1 s, 188 |
| scapegoats | 5.6 s, 189 | **22.2 s, 90** |

Floods find the path among sinkholes. Among scapegoats the ladder begins after 10 s, and its failures take a timetable of seconds each, so spreading delivered first.
Starting it sooner would need its beacons, each of which has every relay dial every link, and would silence the router after each short stall. So the trials stay.
