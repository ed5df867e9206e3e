# Reviewing the corridors as a hostile neighbour

**In short.** The new hand-over and its nested reports were read by somebody who had not written them, and the fuzz targets
were ported to the new frames. That found ten defects. None could convict an honest relay, but five let a hostile one escape
blame or shift it. Each was first shown by a failing test or fuzz input, and all are fixed.

| defect | what it allowed | the fix |
|---|---|---|
| Every relay allowed a report the same number of hops | A taker padded its report so that it grew too long at an honest relay further up, whose link then got the blame | A relay allows as many hops as its longest way on has links, which is more at each node upstream |
| A record passed if it named the packet's goal, even the far end | An unsigned record ended every relay's wait, so a loss was never reported | Only a relay can be asked for one |
| All reports drew on one cap for each link | A taker saved up its packets' later acknowledgements, and spent them at once. An honest report was then dropped | Hints and later reports may use half of the burst |
| The buffer was first come, first served | Two takers that never signed filled it. Packets for an honest link were discarded, and that link was named | No link gets more than twice what is free. A packet with no exit is not held |
| Floods counted toward the buffer, and had no bound | A hoard of replayed floods did the same | The latest 32 are held, outside the links' shares |
| Each of 2,048 transits kept its report | Long records took more memory than the buffer | The latest 512 KiB are kept. An origin keeps none |
| Givers were told apart by name | A thief that brought a flood first got the only report | They are told apart by call |
| The auditor believed any link and any statement in a timeout | A liar opened cases without bound, ahead of the true ones. A thief could denounce every relay whose key it had, anywhere | The link must be in the packet's corridor, and the statements its taker's |
| Only a flood's first acknowledgement went back | It leaves before the far end's disk has synced, so the handshake took five floods for three steps | The fastest taker's later ones follow |
| A link's smoothed time could fall below zero | The negative price put a loop into a tree of paths, and the sender filled its memory. The fuzzer found it | Neither that time nor a price is ever negative |

**An option that was dropped.** To cut a long report short, instead of dropping it, only moves the blame to the link where it is cut.

**What is left.** Each hostile taker that does not drain can take two thirds of what is free. So four of them at one relay leave no room
for the largest packet, and six none for the smallest, until their deadlines. That takes a hoard of 6 MB of packets that name those links.
To give every link one packet would end it, but a relay's memory would then grow with its degree. And any neighbour that has seen
a flood's proof can race the true acknowledgement with one that does not open.
