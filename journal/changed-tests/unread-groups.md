# Kafka groups that never read, and a resume after pruning

| test | change | why |
|---|---|---|
| `test_nor_by_one_that_chooses_again_just_as_the_stream_grows` | Its first member fetches before it leaves. | A group that has neither asked nor fetched [is new again](../bugs/new-kafka-groups-are-refused-needlessly.md). The assertion is the same. |
| `test_throwaway_groups_make_way...` | Each group asks for an end. | The same. Otherwise they would leave nothing to make way. |
| `bookmark-resume-fails-after-pruning.py` | It restarts the sender too. | Its first case is [mended](../bugs/bookmark-resume-fails-after-pruning.md), and is a real test now. This is what remains. |

A second reader found that the script's demands are unchanged.
