# What a relay wakes for

**Summary.** Confirmations and acknowledgements now wake no relay. With two smaller changes, that takes a quarter of the wake-ups off `field`'s relays, and about a tenth of their CPU on a crowded machine.
**On a quiet machine the total showed no clear gain** (12.2 to 13.4 cores, against c8e918b0's 12.2 to 14.0, with other changes in between). The targets of 9, 8 and 3 cores are missed.

## The problem

A temporary patch gave each turn of a relay the set of its causes, and its CPU time. This is `field` after the changes below and before cut-through, on 16 cores of a crowded 32-core virtual machine, without link-time optimisation.

| Turns that had | A second | µs each | Cores |
|---|---|---|---|
| a shard | 5,800 | 335 | 1.9 |
| the first packet of a shard, or only an acknowledgement | 3,500 | 107 | 0.4 |
| a short packet | 1,000 | 286 | 0.3 |
| a report | 6,550 | 128 | 0.85 |
| a confirmation alone | 2,700 | 103 | 0.3 |
| a ping or a pong | 1,450 | 143 | 0.2 |
| an acknowledgement of QUIC's to send | 2,200 | 105 | 0.25 |
| a handshake | 550 | 410 | 0.25 |
| only the lab's work: taking a datagram off loopback, or putting it on a line | 16,000 | 47 | 0.75 |
| **all, with the rest** | 44,000 | | 5.75 |

The profile is flat. Beside the kernel's sends (9%) and sleeps (5%), no caller of ours has 2%. All tree maps together are 10%, spread over some thirty of them, and allocation is 5%.
There are 1.25 reports for each hand-over, and not 2.1 as under an earlier router. The surplus carries receipts by the two quickest ways, and was left, since it shortens the wait.

## Options

| Option | Outcome |
|---|---|
| A confirmation rides on the next report | Not built. A busy link has one each 5 ms, and a giver detours after 3 to 5, so dead links would be noticed later |
| **The giver does not wake for it** | Kept. It reads the confirmation with its next packet, or at the timer that would have found the link dead, and the kernel's stamp says when it came. No deadline moves |
| A bit in the header as the mark | It would need negotiation. And the kernel joins datagrams, so the first would speak for those behind it |
| **A trailing byte as the mark** | Kept. Every release ignores it, and a batch's length shows whether all its datagrams have it |
| The first packet of a long frame is quiet too | Built, and taken out. It saved 2,000 turns a second, but [cut-through](cut-through.md) wants that turn. On a link that narrows, live messages waited over 5 s on 5 of 40 seeds, against 1 without any marks. Without it that was 3 against 3, so the test of this holds by its draw |
| Reports without a new receipt are quiet | Not built. By reckoning 0.9 cores, but the router would hear of deliveries some 12 ms later |
| A late acknowledgement leaves with any turn that comes shortly before it | Not built. By reckoning 0.04 cores |

**Two holes,** which an independent test found. The first version gave the machine a quiet datagram's time of arrival as the present, for any frame. So a corrupt relay could mark a timed packet, and have an honest one that had slept on it blame its next link.
And under the usual `rmem_max` the second socket could overflow before it held enough to raise the alert.

## What each change gained

| Change | Whose | By itself |
|---|---|---|
| Quiet datagrams, with the next two rows | product, and in the lab it also spares the wake-up at loopback | `field`'s relays from 58,100 wake-ups a second to 42,800 and 43,200, and from 6.8 cores to 6.1 and 5.3 |
| A frame that fills its packet is not copied | product | With the next row, 2.5 and 2.9% of a relay's CPU, in a chain of 20 where every other relay was changed, and none got marks |
| The lab books a volley on the line only once it can have crossed, and keeps two buffers | **lab only** | A tenth of the wake-ups in that chain |

Page faults stayed at about 28,000 a second, some 0.1 cores.

## What is left

By reckoning from these, a hand-over of 80 KB takes about 700 µs of relays' CPU in the lab, with its reports and acknowledgements. Cryptography is about 120 of those, the lab 130 and the kernel 150. The rest is cold code.
So only fewer hand-overs, and fewer relays in use, can bring a large gain. On a real network a shard's datagrams may also wake a relay several times. The kernel could tell from their headers which cannot complete a group; that was not tried.
