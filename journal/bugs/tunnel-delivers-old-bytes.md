# A tunnel delivered bytes that were older than its limit

**Found** by reading, in three ways. The first two then showed on real processes.

| Way | Cause | Fix | Test |
|---|---|---|---|
| Two shorter outages | Each credit forgave all of the wait behind a full window. | Only time with signs of progress is forgiven. Outages add up for the bytes that sat through them. | `test_outages_add_up_for_bytes_that_wait_behind_a_full_window` |
| A slow connect | Age was checked on arrival, and the connect had a limit of its own. | The connect has the opening's deadline, and age is checked at each write. | `test_a_slow_connect_counts_towards_the_age` |
| A far clock that is slewed or stands still | The estimate of that clock never fell, and a time in the future counted as new. | The raw clock is not slewed. A time in the future begins a new run. | `test_a_tunnel_whose_clock_has_stood_still_delivers_nothing_of_unknown_age` |

No test slews a clock, since that acts on the whole machine.

**Cost.** Outages that add up to the limit reset a transfer that is backed up. A virtual machine whose clock stops for longer than a round trip loses its connections.

**Left.** A machine that is frozen with its clock, just as bytes reach it, can write them before any later frame shows that. No program can see such a freeze from within.
