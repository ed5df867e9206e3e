# A line at a full window

**Summary.** Room at a full window went to whoever asked first after a receipt. It now goes to messages in the order in which they were first offered.
No client has to change. The sender can be fair only to what it has seen, so **a very busy client that holds its backlog back still waits as long as before.**

## The problem

An overloaded sender had a median wait of 5 s, and its slowest producers waited 14 to 19. Part of that is no unfairness: a backlog that grows gives late messages longer waits.
So I compared the messages that were saved in the same second. With 100 producers, a window of 2,000 and twice the rate that one narrow relay carries, second 14 had a median of 5.2 s and a p99 of 11.2.
With uneven shares it had 6.3 and 11.0.

A refused producer asks again after 20 to 100 ms, and finds room only if nobody has asked since the last receipt. So each gets about as many *requests* in as any other, by luck, whatever it has waiting.
`bench/fairness` is about TCP flows, and has nothing to do with it.

## Options

| option | outcome |
|---|---|
| Stop reading a call until there is room | Not built. The API promises a refusal |
| Producers take turns, one request each | Not built. It ends the luck, but a busy producer gets no more than a light one, as before |
| The room that a producer's messages free is kept for it | Not built. Whoever has filled the window would keep it |
| **A line of the messages that were refused** | Requests that were under way behind a refused one count too, since they show a backlog |

Room is kept for the front of the line until its producers send again. Three bounds keep that from doing harm:

- Whatever fits is taken while a quarter of the window is free, as before.
- A producer loses the room that is kept for it if it does not ask again while one or two windows are admitted. That needs no clock. It [keeps its turn](bugs/slow-retrier-starves-in-the-line.md).
- Beyond two windows the line takes only one request of each producer. My first version had no such bound, and one client's backlog could have held up all others for an hour.

In the unit test's model, ten producers whose rates differ fortyfold wait 146 to 154 steps. If no room is kept, they wait 2 to 225.

With the lab's producers over one narrow relay, at about twice what it carries. Each is one pair of runs. All but the last were on two crowded cores, and differ by a tenth for that alone.

| median and p99 of the wait, s | before | with the line |
|---|---|---|
| 40 equal producers, 20,000 short messages a second, a window of 30,000 | 3.6, 8.7 | 3.6, **6.0** |
| 100 equal ones, 2,000 a second, a window of 2,000 | 10.8, 18.8 | 8.8, 16.1 |
| the same with uneven shares | 10.6, 18.7 | 10.0, 16.5 |
| 100 with uneven shares, 40,000 a second, a window of 50,000 | 4.0, 10.7 | **5.1, 10.8** |

**The last row is the case that I set out from, and its slowest gained nothing.** Its busiest producer has 9,400 messages a second, and sends no more than 4,096 beyond those that are accepted.
So the sender sees under half a second of its backlog, and all of a light producer's. To mend that, a request would have to say how long its messages have waited, or the sender would have to hold producers to their earlier shares.

## What it costs, and what is left

- A light producer now waits in the line too, for up to two windows beyond the window itself. Before, its chance was as good as anybody's. In an independent test a lone command behind two floods waited up to 3.2 s, against 0.5 before (one run each).
- A request is taken whole. One that has its producer's whole backlog brings new messages in with the oldest.
- A request of over a quarter of the window can still starve, since no more than that may be kept.
