# The sender earns its ageing time

**The problem.** An empty receiver takes over the sender's ages, so those must not count time in which no reader could read.
They went by the far site's silence, and a site can answer while [one stream is closed](bugs/downtime-of-one-stream-counts-as-age.md).

| Option | Outcome |
|---|---|
| Each stream's own silence | Rejected. An idle stream repeats its status once a minute, so nothing would age. |
| A question each second | Rejected. It keeps every flow awake. |
| The receiver's clock in its status | Exact, but the status has no room, and it changes the protocol. |
| Earning by the existing echo | Chosen. The time up to an answer is earned, and spent afterwards, so followers go on copying their leader's flag. |

**What it took.**

- Time that is spent late would make the newest messages too old. So the sender stamps them one gap and a second ahead.
- A file was sealed by its age, which now lags by up to a minute. Sealing deletes nothing, so it also goes by plain running time.
- Ages ran on a full disk, since pruning cures that. Now a full receiver serves its readers instead, if it has all that was saved.
- The first version asked as soon as a session opened, and doubled the gap from 250 ms. The first status serves as well, and the first gap is a quarter of the longest.

**What is left.** A receiver that is paused or cut off for under 10 s, or only between two answers, earns the sender up to one gap and a second.
Its own ages count such a pause too.
