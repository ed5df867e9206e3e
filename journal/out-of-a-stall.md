# The way out of a stall

**In short.** Drawn workloads missed their targets mostly after the honest path had moved. The router then sent ten times its best rate into dead paths, stretched its own deadlines,
and flooded its way to the same bad path again and again. SCORE

All figures are simulated without transports or CPU. A name such as *moving 3* is a draw of `../shared/wild`. Commit 525e09a1 has a switch for each change, as a variable that begins with `X_`,
and `X_LOG`, which records each packet's way. Every cause below was read from such a log.

## Causes and mends

| seen in | what happened | now |
|---|---|---|
| moving 3 | Resends grew to 92 KB while the measured rate fell. The allowance for their time on the wires took the RTT from 190 ms to 1,130, and with it every deadline and the start of the search | A packet is no larger than crosses the path's wires in a round trip |
| moving 3 | Twelve floods of 19 came back over one path, whose relays pass only what is small | A flood keeps off the links that have lost data in this stall. After one that got no answer, every second one bars none |
| moving 3 | One flood found a good path, and data kept to stale ones that were cheaper | The oldest data follows each flood's first answer. While much is lost, a link that carries no data costs more |
| moving 3 | A path that delivered a tenth was no stall, so floods were rare | Floods go on while over half is lost and under a quarter of the load is delivered |
| moving 5 | A stall's first flood had no data, so a sinkhole passed it | It has as much as the line is known to have room for |
| moving 5 | Each late scrap of 50 bytes left again in a packet of its own, and headers filled a line of 2 Mbit/s | Scraps leave with the next regular packet. Packets are rarer once a line has shown its width |
| moving 1 and 5 | A relay with stolen keys called one link after another stuck. Each was believed once in 4 s, so on a long path some link always seemed down | False hints renew a link's muting. Three in a row mute the relays that they came through |
| moving 6, plenty 3 | A stream of 0.2 Mbit/s sent 3 to 4.6 into links as narrow as 1.3. The pace was never under 2.5, and made up for losses from a peak that had been measured without any | The least pace is 1 Mbit/s, and only the present rate is scaled up |
| moving 6, tight 2 | Three or four copies took the same narrow link | A shard gains nothing on the links that it shares, and parity gives way to queues on links |
| the receiver's last two neighbours | One drop marked a link as down although later packets had crossed it, so the next blocks had one copy | Such a link stays up |
| the sweep through all relays | Healed relays stay suspect for minutes, and each cost half an RTT. Data left a working path of 29 ms for one of 35 | A suspect costs a quarter |

ABLATION

## Wrong guesses

- **That floods should bar every link that has lately lost a packet.** The new path's links had lost probes while they were still down. Those floods all died, and *moving 3* fell 17 s behind, against 5 before.
- **That two copies of a resend on one path would help where no second is known.** *Moving 1* had a p99 of 5.0 s for 7.6, and two other draws were as before. It was not kept.

## What is left

- *Tight 8* and *12*: queues on narrow links pass for waits for a core, which stretches the RTT, and for a full line, which caps the pace.
- *Plenty 11* offers more in one round trip than the sender's window holds.
- *Plenty 6* has a round trip of 1.4 ms on lines of 8 Mbit/s, where headers and reports take ten times that.
- Moving paths are followed, but with waits of seconds. Each wrong path costs three to four round trips, since a silent loss is reported only at its deadline.
