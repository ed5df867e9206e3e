# Gaps of over 30 s on slow, long or narrow paths (open)

**Found by** the review of 96a3072, and K59 of [the known bugs](known-at-cdcd9d7f.md). The causes and earlier attempts are with each case:
[a round trip of 3.6 s](g9-slow-first-message.md), [200 relays](g9-train-of-trials.md) and [a line that is not stated](g8-search-fills-a-line.md). In each, the gap ends with the start of a turn of flooding.

**Tried.** These are the longest simulated gaps in seconds, where 30 are allowed. A range is of four or six seeds.

| change to flooding | 3.6 s | 200 relays | narrow line | why it was not kept |
|---|---|---|---|---|
| none | 32 to 34 | 31 to 33 | 34 to 37 | |
| the window grows five times in a round trip, not 2.5 | just over 30 | 32 | 36 | no case holds |
| the first window has 64 KiB, not 16 | 29 to 30 | 33 | 36 | `links_of_32_kbit_s_are_used_over_the_real_transports` fails by its gap |
| it keeps a lone path by its own round trip, not the quickest | 33 | 33 | 36 | no change |
| the least chunk has 1 KiB, not 2 | | 26 | 22 to 25 | the share falls to 30% on some seeds |
| only a round's first chunks have 1 KiB | | 28 to 29 | 21 to 24 | see below |
| they have 1,400 bytes | | just over 30 | 35 | no case holds |

The last but one looked like a fix, and passed all simulated tests but one. Over the real transports 200 relays then took 32 s to start, and `a_path_of_200_relays_gets_going_over_the_real_transports` failed.
That is probably because [frames under 1,500 bytes share a packet](../quic-first.md), and wait for each other at each hop. Nor did the narrow line clearly gain there: 17 to 33 s, against 25 to 33.

**Tests.** `the_first_message_crosses_four_links_of_900_ms_in_time`, `a_path_of_200_relays_is_used` and `a_narrow_line_that_is_not_stated_is_used` are expected to fail.
