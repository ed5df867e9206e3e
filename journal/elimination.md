# Finding the only path when everybody lies

**Problem.** Promise 4 had been measured against sinkholes and throttles. Given harsher settings of the same attacks, it broke. The mesh is
`bench/unlike lone`: one honest path of ten relays, and every neighbour of it corrupt. Figures are the share of its capacity in seconds
15 to 30, simulated.

| corrupt relays | before | after |
|---|---|---|
| `frame` or `collude`, every packet | 0% | 93%, first delivery in 4 to 5 s |
| `turncoat` | 9% | 115 to 141%, since the turncoats carry some |
| `throttle` | 36 to 104%, by seed; 43% with real processes | 80 to 93% |
| `throttle`, and the path flaps | 7 to 101% | 86% |

The "before" of the last two rows is from the middle of this work.

**Why.** Floods get through corrupt relays, so their trails mislead. And strikes cannot drive a search: they fade in seconds, their price
is capped, and the honest path collects them, as the giver of every packet that a neighbour swallows.

**Options.** All that is certain after a loss is a link with a bad end.

| charge | trials needed | beaten by |
|---|---|---|
| the link's taker | one for each neighbour of the path, 330 | a framer, who gets honest takers charged |
| its giver | the same | a plain dropper, whose givers are honest |
| the link | up to all 9,600, or 40 s | only a relay further up that hides reports |
| a weighted sum of those | | on paper, whichever attack beats its heaviest term |

So all three run side by side, with separate books, and take turns. An attacker who mixes tactics still faces the third. With five of them mixed
(`lone-mixed`), six seeds found the path in 4 to 7 s and then carried 92 to 94%.
Nested reports would close the last gap, at the price of each relay waiting for those after it. I did not build them.

**Throttles took four more steps**, because a single scout gets through them.

1. Scouts go in pairs, and a refusal counts as a failure. 60 to 100%, but only after ten seconds.
2. The trace showed the path being scouted at 5 s and hardly used until 15. I guessed that its relays were priced out, and let a clear pair
   of scouts nominate a lane. That gained nothing by itself: 39 to 95%.
3. The real cause was the other seven lanes. Each untried one had no limit, took the stream's whole window and filled the buffers of
   the honest relays that it shared. A new lane now starts with 64 KB. 96 to 101%.
4. That dropped `turncoat` to 5%: lanes kept to proven relays, and the far end of the honest path had never been proven, because scouts
   succeeded over the shortcuts. In a famine a stranger now costs one round trip and not a thousand. Throttles paid ten points for it.

The route that has carried most is remembered, and scouted while it is out. Without that, each outage began the search again (44%).

**Tamperers** make their victims hang up, after which the giver offered all its packets again and lost them again. Dials are now 100 ms
apart even if they succeed, and little is offered just after a hang-up. Link bytes for each byte delivered fell from 150 to 60, which is
still three times too many.

## On a busy machine the honest path collected failures

**Problem.** With five meshes and seven fuzzers on one machine, the audit gave `lone` among throttles 26, 37 and 48% of its capacity, and `lone-mixed` 47%.
Without the fuzzers the same seeds gave 77 to 98%, but a promise should not rest on an idle machine.

**How I knew.** With 5 ms of wait for a core at each simulated turn, the path was still used well once found, but finding it took up to 20 s or more. I printed what the dragnet
booked. Links of the honest path had up to 23 failures each in 19 s. A packet that was merely late counted, and the path's first links are tried most.

Shares of capacity in seconds 15 to 30, simulated. Throttles ran with that wait on twelve seeds, and relays that delay every packet by 400 ms with 1 ms on three.

| a failure is taken back | throttles | delayers |
|---|---|---|
| never | 26 to 87%, four seeds below half | 93 to 110% |
| if the packet is acknowledged after all | 73 to 91% | **2 to 88%** |
| **if it also moved on within about one more step's time** | 76 to 90% | 89 to 94% |

The second row would have traded one broken promise for another. Delays of 30 and 60 ms, chosen to lie near the new limit, cost no throughput.

Two other tries came to nothing. Scouts shrink to about 9 KB under that wait, so a pair may slip through a throttle, but a floor of 16 or 32 KB found the
path sooner on some of three seeds and later on others. Moving the failure to wherever a late packet finally stops helped under the wait, and on a quiet machine took one seed from 4 s to over 10.
With real processes and the first load again, the chosen rule gave 44, 53, 57 and 66%, so one run in four still misses.
