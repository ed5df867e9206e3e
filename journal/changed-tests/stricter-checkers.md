# Checkers that changed after the third review

[That review](third-review.md) named the first three gaps. [The check](../checking-the-promises.md) has what the new versions found.

| check | change | why |
|---|---|---|
| the trial's excuse for a needless demand for bookmarks | Stricter. It takes a new roster, a cold election and a lost receiver, with no saved message between them | That is the stated cost of [W17](../bugs/w17-forgotten-demand.md). Once such a demand was made, the excuse lasts, since a backup can bring it back. Any replacement at the sender still excuses every later demand |
| the sieges, `shown-not-saved` and `refill` | Stricter. They no longer tell the judge that accepted messages may go with the sender's data folder | The lab keeps the anchor |
| `test_each_of_the_senders_threads_for_clients_is_missed_when_it_hangs_alone` | New. It succeeds `one_hung_thread_of_two_is_found...` | The review was not quite right: a test did hang the receiver's only thread for clients. None hung one of several. Its case for Kafka's threads failed, since nothing watched those |
| the drill `cut-off` | At its end the sender may also warn of `few_paths`, and of nothing else. Its load and its limit of 90 s are as before | The drill leaves one of two paths dead, so that warning is true, and comes after half a minute. A sender that took longer to work off its backlog could never pass |
| `testing/trial/planted/check.sh` | **Looser.** If no seed catches a bug of lone ends, a story may, as for groups | No seed of 200 catches `credit-is-forgotten`, so the script failed. One story does. The seeds' blindness to that bug is not mended |
