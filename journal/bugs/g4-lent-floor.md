# G4: one lent chunk held spreading back on a slow path

## How it showed

Found by a tester of spreading, with real processes. Corrupt relays carried the first chunk of each round and its floor, and nothing else. An honest path with a round trip of 1.8 or 3.6 s was then used to 2 or 0.6%, for good.
A first fix let chunks wait for 4.5 s, which mended only the first.

## Cause

The origin took all that exceeded the turn's shortest round trip for a queue, and stopped its window. But corrupt relays can pass for any quick, narrow path, so no threshold would do. The same round trip set the length of the turn.

## Fix

- **No delay steers the window.** It grows with all that is confirmed, and starts from the last turn's rate.
- **So the queue is long, and is made to cost nothing.** A turn no longer waits for it, but drops it. The origin's status and sign of life pass it in a *note*.
  The window opens only with a round's first floor, which says what the far end has, and a round whose next 8 s of data have come some other way is begun anew.
- **Trials.** An eighth of the time behind goes on ever longer turns of spreading, up to 320 s, and a short turn does not lower the rate that a long one has shown.

Back-pressure alone would not do, since a neighbour can claim to take everything. Nor would a window that grows while the rate does: the gang can carry just what each step would have added.

The change brought out four weaknesses of the feeds, which larger chunks and a shorter queue had hidden:

| what | fix |
|---|---|
| On a full line every connection was replaced after 3 s, and the new ones filled it again | the next has 10 s and then 16, and asks before it sends |
| A long link that flapped lost its window at each outage | the wait is ten of its round trips |
| Floors stopped for minutes, since their answers waited behind the chunks and kept the window shut | floors do not wait for it |
| On a link of 4 s, the window took its own bursts for a queue | until it has first shrunk it allows an eighth of the round trip |

## Test

The attack `lend` plays it in the simulator and the lab, and can also pass for a narrow path. In `sim/tests/progress/gangs.rs`, `a_slow_path_is_used_although_the_gang_lends_a_quick_cumulative_ack` (4.5 s) saved 5% without the fix,
and `or_passes_for_a_narrow_path` (6 s) 4%. Both save over 60% with it. `nor_does_it_on_a_path_of_six_seconds` is now a plain test.
`a_slow_path_behind_a_lent_cumulative_ack_is_found_and_kept` in `guarantee/turns/tests.rs` gets 2% without the trials, and `the_ends_see_each_other_past_a_long_queue` fails without the notes.

With real processes, the tester's case of 3.6 s saved 66%, with a gap of 18 s. The gang was `lend`.

## Cost

- **Protocol.** A note is a new kind of frame. A relay that does not know it drops the connection, every 2.5 s while chunks queue, and is called again. Floors have eight more bytes, which an older origin ignores.
- **Memory.** A relay before the narrowest link now comes to hold the whole window, within its 16 MiB. Links before it carry chunks that are then dropped.
- **Time.** On a slow path each turn starts a round trip later. Where spreading is of no use, trials take an eighth of the time, unless the stream moves at 110 Mbit/s.
- A gang that lends floors still makes the warm-up long on a path of over 5 s: [from 5 to 80 minutes](../../crates/mesh/PROOF.md#what-the-turns-cost).
  `a_path_of_twelve_seconds_is_soon_used_behind_a_lent_cumulative_ack` is expected to fail. It saves 1% from 150 s after the healing, and 82% if no floor is lent. In a longer run the path had over 60% after ten minutes.

**Tried since, and not kept:** a turn of 80 s at once, while the other layers carry less than class 0. Paths of 12 and 24 s then had 63 and 49%, also beside four lent chunks a second (simulated, one seed).
But a gang undoes that by carrying 48 kbit/s. And a mesh that is only [short of cores](search-starves-the-mesh.md) looks the same, and would stand for 80 s with no attacker. Any length of turn hides some slower path, so the doubling trials stay.

## Sequel: relays of an earlier version

A tester of the fix put relays of 6990b8f between new endpoints. Each new connection got the last note first, and was dropped again, so such a link carried nothing for the rest of the round: a gap of 34 s with no attacker.
A note is no longer repeated after a reconnection. `a_new_connection_gets_no_note_that_the_last_has_had` shows only that rule. Upgrade the relays first, as the guide says.

**Attacked.** At c48094c, with real processes, the 3.6 s case saved 72%, and a gang that hurried a round's first chunks to enlarge the rest left narrow paths 55 and 62%. Replayed and swapped notes and floors, with wild answers and restarts of both ends, brought no wrong answer or crash, and late notes hid a dead sender for under 7 s. Since the sequel, the finder's healed path of older relays saves 42%, where it saved 2%.

**Attacked.** The note that is not repeated, at 0645954, with real processes on crowded cores. While the stream was spread over eight healed relays, one was killed every 6 or 11 s, or a link was cut for 4.5 s in every 20.
They saved 34 to 42% with gaps of 17 s at most, as without those faults (39%), and the ends lost sight of each other no more often. Nothing was found. Older relays were not played again.
By reading, one of those still carries nothing if a new connection takes longer than the 2.5 s between notes.
