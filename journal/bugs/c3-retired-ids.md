# C3: a neighbour made QUIC hold memory without bound

**Found by** the review of 96a3072.

## How it showed

A caller retired one connection id after another and acknowledged nothing. A relay had 98 to 122 MiB after 30 s.

## Cause

Each retired id queued a new one in the library, which we did not count. Its source shows two relatives. It remembers each of our mere
acknowledgements that is followed by a frame. And an early piece of a handshake keeps the whole buffer that it came in.

## Fix

A connection that retires 16 different ids is cut off. Unacknowledged packets count towards the common bound, and an end that only listens pings in one
packet of 32, so that an honest neighbour acknowledges them. The packets of a handshake are copied. A node that is set to `tcp` opens no UDP port.

## Test

`a_caller_that_keeps_retiring_connection_ids_is_cut_off` and `unacknowledged_acknowledgements_count_as_held` in `crates/net/src/quic/tests/hostile.rs`;
`a_node_that_is_set_to_tcp_does_not_listen_for_quic` in `crates/scree/tests/plain/links.rs`. `an_early_piece_of_a_handshake_does_not_keep_what_came_with_it` in `net/src/quic/tests/hostile.rs` fails without the copying.

## Cost

A node that is set to `quic` can no longer call one that is set to `tcp`.

**Attacked.** The first case was played again with real processes, and holds. But the fix cut off an honest neighbour, on a link with 15% loss and much reordering: it counted frames, and
the neighbour had repeated its one retirement 17 times. Now the ids that are issued are counted (`a_caller_that_repeats_one_retirement_is_not_cut_off`).
