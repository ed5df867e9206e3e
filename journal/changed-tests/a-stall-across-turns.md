# The turns after a lent cumulative ACK

`flooding_that_falls_silent_after_a_lent_cumulative_ack_is_followed_by_only_one_other_layer` demands the exact order and lengths of the turns. It had 16 s for the router and for
the scheduled mode, each after 10 s in which flooding had delivered nothing but the lent ACK. On a slow path, those 26 s and flooding's new start made
[a gap of over 30 s](../bugs/a-stall-outlasts-floodings-turn.md).

It now demands 8 s for each. Its workload and the order are the same, and the longest stall that it allows has fallen from 26 s to 18.
