# S5, sequel: a long message never got through a client's narrow line

**Found by** somebody who tried to break an earlier fix.

## How it showed

A message of 64 KiB never reached a reader, or left a producer, over a line of under 75 kbit/s. The connection broke every 7 s, for ever.

## Cause

A ping had to be answered in 5 s, and waited behind the message. One longer wait for all would have slowed every recovery from a power cut.

## Fix

A connection that was answered, and falls silent within four waits, doubles the next one's wait, up to 80 s. Any other end brings back the 5 s. The Rust client also takes any byte for a sign of life,
and not only the ping's answer (`api/src/line.rs`), so its reader needs no second try.

## Test

`the_longest_message_gets_through_the_narrowest_line` in `plain/lines.rs` was expected to fail before. The second case of `test_both_clients_get_through_a_narrow_line` failed without the fix, and passes with the oldest
and the newest grpcio. Beside the first are tests of a producer, and of an endpoint that does go silent.

## Cost

An endpoint that loses power in a connection's first half minute makes the next connection wait twice as long. An idle Rust channel now pings every 2 s too. By reckoning, the longest message still needs 7 kbit/s.

**Attacked.** At 9c99fd2 both clients outlasted an idle half minute, two silences (7 s each) and messages of 65 KB at 48 kbit/s, with each message once. The Rust client never tried a name's second address if the first was silent.
That was new, and 977db37 has mended it. The Python client also doubles its wait when a young connection is merely closed: after two such ends, a silence took it 21 s, and the Rust client 6.
That [is mended](s5-python-wait-after-a-close.md) too.
