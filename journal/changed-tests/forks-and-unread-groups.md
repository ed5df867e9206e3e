# Forks, and Kafka groups that never read

| test | change | why |
|---|---|---|
| `test_no_thread_listens_to_a_group_during_a_fork...` | It counted the listening threads. It now demands that no thread at all waits in grpcio at the fork, and that some do afterwards. | [The threads now stay](../bugs/forked-children-abort-beside-waiting-readers.md), and only their calls end. |
| the scripted sender | It answers a call's first request with the bookmark's count, and not always 0. | A producer calls again after a fork, and rightly fails at a sender that has forgotten what it called saved. |
| `test_nor_by_one_that_chooses_again_just_as_the_stream_grows` | Its first member fetches before it leaves. | A group that has neither asked nor fetched [is new again](../bugs/new-kafka-groups-are-refused-needlessly.md). The assertion is the same. |
| `test_throwaway_groups_make_way...` | Each group asks for an end. | The same. Otherwise they would leave nothing to make way. |
