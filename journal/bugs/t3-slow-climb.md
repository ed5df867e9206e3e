# T3: the ladder climbed too slowly on a slow path

**Found by** the project's own tests, when a change of the packets' ids had one fail.

## How it showed

`a_slow_path_leaves_half_of_the_full_stream` demands 20,000 messages a second from 25 s on. A change of the packets' ids alone brought it to 18,573, and four other seeds gave 20,500 to 23,700.

## Cause

Beyond the search's 16 Mbit/s a class earned only the next one, and the gang made each round trip last seconds. So the eleven steps to the stream's rate took until 45 s.

## Fix

There a delivery earns the next two classes. The same four seeds give 28,900 to 32,800, and the sender's window is the limit from 25 s on.

## Test

The one above, unchanged.

## Cost

The ladder overshoots a wide path by up to 78%, not 33%, until those classes have run out of credit. Lower classes go first on each link, but not on a line that is not stated. That was not measured. No format changes.

**Attacked.** With the fast router off, unstated lines of 25 and 45 Mbit/s were used to 76 to 78% under three gangs (simulated). No harm from the overshoot showed, and wider lines were not tried.
