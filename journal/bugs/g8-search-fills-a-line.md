# G8: the search fills a narrow line, or the way back (open)

## How it showed

All simulated. A sender with a line of 0.5 Mbit/s that is not stated, among scapegoats, saves 41% but has gaps of 42 s. At 0.25 Mbit/s it saves 1%.
A sender that gets 30 MB back over links of 0.5 Mbit/s, while it sends, saves 24 to 43% on four seeds, with no attacker.

## Cause

Classes of up to 16 Mbit/s search without credit. On a shared line nothing puts class 0 ahead of their packets, and on a link nothing puts one end's answers ahead of the other end's data.

## Fix

In part. The packets of the search that are under way are now bounded by the size of the mesh. Before that the two cases saved 3 and 4%. Stating the line with `line_kbit_s` keeps the ladder within it.

## Test

In `sim/tests/progress/lines.rs`, `a_narrow_line_that_is_not_stated_is_used` and `narrow_links_are_used_both_ways` are expected to fail. The second demands the share of seeds 1 to 5, which now give 58, 18, 46, 6 and 17%. `a_sender_that_loses_its_disk_among_scapegoats_goes_on` passes.

## Cost

Not measured.
