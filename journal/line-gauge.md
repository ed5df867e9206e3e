# Telling a full line from busy cores

**In short.** A queue now cuts the rate from the most that has passed, and never from the last cut. Two rounds in twelve try more. So waits that do not depend on the rate cannot wind it down.
On 23 machines the stream kept about its full rate, where [the prototype had collapsed](collapse-on-machines.md). Figures are as in [the code's entry](code-across-paths.md).

## The problem

The old gauge took any round of pings with 3.5 ms of queue for a full line, and the window shrank with the rate that it limited. It also missed lines that were full: with `--line 600`
data waited a median of 86 ms on its first link while pings saw 5, since the transport's own window keeps the queue in the sender's buffers. The router blamed each link for that, moved to idle ones that the gang held, and missed a third of its shards.

## Options

A queue and a wait for a core differ only in how they answer to the rate. These were tried in a fluid model, as the tests in `gauge.rs` are: 40 ms rounds, and waits drawn evenly at random. Cells are the share of the offered rate.

| | waits of 0-20 ms | 0-50 | 30-200 | behind a true line |
|---|---|---|---|---|
| cut from what passed; after 12 rounds the least wait counts as standing | 97% | 0 | 0 | full |
| the standing wait follows a quantile | 2-99% | 0-51% | 0-1% | 45 to 85 ms of queue |
| cut from the peak, with trials of 125% | 95% | 43% | 1% | full, 14 ms |
| **and a trial that passes makes the wait standing** | 97% | 90% | 87% | full, 14 ms |

The first had looked sound in the full simulator. Before it I called a wait standing once the rate had halved, which two rounds of lag bring about on a true line too.

The cut first grew with the queue's share of a round. With rounds of 110 ms that was less than the peak's own error, so the queue never drained. Measuring it in ms, and believing no trial in a queue's first round,
took `--stretch 2.2 --loss 0.002` from a p99 of 1,422 to 325 (model). Most of its seconds then had 108 to 130.

## Round it

- **A second gauge** reads the data's own waits on the endpoints' links. Relays write those, so it limits only data.
- **The RTT includes the usual wait** of small packets between relays, so deadlines and the window grow with it. The origin's clock bounds it.
- **A link is full** only once its queue has lasted, in proportion to how far answers stray anyway. A fixed threshold found two narrow links 40 ms too late.
- **A loss is taken back** if the acknowledgement follows within 250 ms.
- **After a pause** the packet size starts afresh. The old size at the faded rate had made the RTT 19 s.

Their gains were not measured apart.

## What is left

A false alarm can hold parity down for some ten seconds. A line whose whole queue is under 8 ms is not seen. `field` on `busy12` keeps up, but with a p99 of 835.
`ceiling` on `host13` saved only 99,000 a second on an earlier build over QUIC, where TCP had 220,000, and was not run again.
