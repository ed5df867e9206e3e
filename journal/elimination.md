# Finding the only path when everybody lies

**In short.** Promise 4 says that one honest path is enough. With every relay around that path corrupt, and some of them
shifting the blame, the sender never found it. It now searches by elimination, under three theories at once of who is
guilty of each loss. That search is called the *dragnet*. It found the path within seconds against each attack that was
tried.

**Since then.** The misses on busy machines [had other causes](busy-search.md). A failure is now booked only when its
packet counts as lost, and none is taken back.

A *scout* is a spare copy of a packet that tries a route, and a *lane* a route that the stream depends on. Of the two
ends of a hand-over, the *giver* passes the packet and the *taker* receives it. A *famine* is a time in which less is
delivered than is offered. [The glossary](glossary.md) describes the attacks.

**Problem.** Promise 4 had been measured against sinkholes and throttles. Given harsher settings of the same attacks, it
broke. The mesh is `bench/unlike lone`: one honest path of ten relays, and every neighbour of it corrupt. Figures are
the share of its capacity in seconds 15 to 30, simulated.

| corrupt relays | before | after |
|---|---|---|
| `frame` or `collude`, every packet | 0% | 93%, first delivery in 4 to 5 s |
| `turncoat` | 9% | 115 to 141%, since the turncoats carry some |
| `throttle` | 36 to 104%, by seed; 43% with real processes | 80 to 93% |
| `throttle`, and the path flaps | 7 to 101% | 86% |

The "before" of the last two rows is from the middle of this work.

**Why.** The sender had two guides. A *flood* goes everywhere and notes the way that it took, but corrupt relays pass
floods on, so those ways mislead. And *strikes*, the losses that are held against a relay, cannot drive a search: they
fade in seconds, their price is capped, and the honest path collects them, as the giver of every packet that a neighbour
swallows.

**Options.** All that is certain after a loss is that one end of some link is bad. The question is whom to charge with
it.

| charge | trials needed | beaten by |
|---|---|---|
| the link's taker | one for each neighbour of the path, 330 | a framer, who gets honest takers charged |
| its giver | the same | a plain dropper, whose givers are honest |
| the link | up to all 9,600, or 40 s | only a relay further up that hides reports |
| a weighted sum of those | | on paper, whichever attack beats its heaviest term |

So all three run side by side, with separate books, and take turns. An attacker who mixes tactics still faces the third.
With five tactics mixed (`lone-mixed`), six seeds found the path in 4 to 7 s and then carried 92 to 94%. Reports that
each relay wraps in its own, so that none can be hidden, would close the last gap, at the price of each relay waiting
for those after it. I did not build them.

**Throttles took four more steps**, because a single scout gets through them. Each step ends with the share of the
path's capacity that it gave.

1. Scouts go in pairs, and a refusal counts as a failure. 60 to 100%, but only after ten seconds.
2. The trace showed the path being scouted at 5 s and hardly used until 15. I guessed that its relays had too many
   strikes to be chosen, and let a route become a lane if a pair of scouts had passed it unhindered. That gained nothing
   by itself: 39 to 95%.
3. The real cause was the other seven lanes. Each untried one had no limit, took the stream's whole window and filled
   the buffers of the honest relays that it shared. A new lane now starts with 64 KB. 96 to 101%.
4. That dropped `turncoat` to 5%: lanes kept to relays that had delivered a scout, and the far end of the honest path
   never had, because scouts succeeded over the corrupt shortcuts. In a famine an untried relay now adds one round trip
   to a route's price, and not a thousand. That cost ten points against throttles.

The route that has carried most is remembered, and scouted while it is out. Without that, each outage began the search
again (44%).

**Tamperers** send invalid data, so that their honest neighbours hang up. Such a neighbour then dialled again, offered
all its packets again, and lost them again. Dials are now 100 ms apart even if they succeed, and little is offered just
after hanging up. Link bytes for each byte delivered fell from 150 to 60, which is still three times too many.

## On a busy machine the honest path collected failures

**Problem.** With five meshes and seven fuzzers on one machine, the audit gave `lone` among throttles 26, 37 and 48% of
its capacity, and `lone-mixed` 47%. Without the fuzzers the same seeds gave 77 to 98%, but a promise should not rest on
an idle machine.

**How I knew.** I made the simulator's nodes wait 5 ms for a core at each turn. Then the path was still used well once
found, but finding it took up to 20 s or more. I printed what the dragnet booked. Links of the honest path had up to 23
failures each in 19 s. A packet that was merely late counted, and the path's first links are tried most.

The question was when to take back a failure that turns out to be mere lateness. The table has shares of capacity in
seconds 15 to 30, simulated. Throttles ran with that wait on twelve seeds, and relays that delay every packet by 400 ms
with 1 ms on three.

| a failure is taken back | throttles | delayers |
|---|---|---|
| never | 26 to 87%, four seeds below half | 93 to 110% |
| if the packet is acknowledged after all | 73 to 91% | **2 to 88%** |
| **if it also moved on within about one more step's time** | 76 to 90% | 89 to 94% |

The second row would have traded one broken promise for another. Delays of 30 and 60 ms, chosen to lie near the new
limit, cost no throughput.

Two other tries came to nothing. Scouts shrink to about 9 KB under that wait, so a pair may slip through a throttle, but
a floor of 16 or 32 KB found the path sooner on some of three seeds and later on others. Moving the failure to wherever
a late packet finally stops helped under the wait, and on a quiet machine took one seed from 4 s to over 10. With real
processes and as much other work as at first, the chosen rule gave 44, 53, 57 and 66%, so one run in four still misses.
