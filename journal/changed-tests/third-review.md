# The tests that changed since 67ab14d

Somebody who wrote none of the changes read the diff of each test, checker and rig, and the rows of [the last merge](merging-the-code.md). This review ran nothing.
**No change hides a loss or a wrong answer, but five cover for a regression.** Those that are not named here are as strict as before, or stricter.

## Tests that were right, and were marked as expected failures

They came with [paced shards](../paced-shards.md#tests-that-fail) and the work beside them. The product is at fault, and no cause is known. None of the expected messages would excuse a violation of order or content.

| test | at 67ab14d | verdict |
|---|---|---|
| `so_is_one_that_cooks_its_books` | passed | **A regression:** a dropper escapes. The conviction of an honest relay would still fail it |
| `links_of_32_kbit_s_are_used_over_tcp` | passed | **A regression of promise 4.** It still demands a third, but a gap of any length now passes |
| `a_narrow_line_that_is_not_stated_is_used` | failed only by its gap | **A regression of promise 4.** Any share now passes, even none |
| `a_sweep_through_all_relays...` | passed, though on half of all seeds | A regression, or a new draw. Only its last check is excused |
| `the_receivers_last_two_neighbours_are_found...` | passed | The same. Two other seeds must still pass |
| `the_stream_goes_on_within_a_second_of_the_receivers_return` | new | Its one failing case can hide a failure of its others |
| `so_it_does_among_hoarders` | failed | A regression since c790ce35, as was `..._a_path_that_has_become_long`, which is mended |

## Looser

| test | verdict |
|---|---|
| The trial's operator, at seed 721,886 | **The old check was not wrong: the product changed.** [W17](../bugs/w17-forgotten-demand.md) accepts a needless demand for bookmarks. That is a refusal, and every check of answers and output stands. But the excuse is wider than that cost. It follows any new seat at the receiver, needs no cold election, allows sessions in between, and lasts for the rest of the seed. Only `one_replacement_and_a_later_blackout_demand_none_beside_a_lost_receiver` guards the difference. **To do:** end the excuse at the first session under the new roster |
| `one_hung_thread_of_two_is_found...` | Rightly gone with its code. The watch now asks each of the clients' threads, but **no test hangs one** |
| `follow_with_kafka_python` | It now tries again after a `KafkaConnectionError`, at any time. The records and their order are compared as before |

## Another workload, or another measure

Each of these followed a failure.

| test | verdict |
|---|---|
| The trial's operator, at seed 720,642 | The old check was wrong. A stop is excused for longer, but one that stays fails the run |
| `a_restored_receiver_with_full_disks_holds_its_readers` | Sound. The story now forces what its comment had always assumed |
| `a_full_receiver_is_cured_by_pruning...` | Sound: the commit still fails, and the session still ends. A commit that outgrows the room is [S1](../bugs/s1-reader-that-seldom-confirms.md), which has its own test |
| The witness's `await_full_group` | Sound. It waits longer before the next fault, since the drills mean to play one at a time |
| `the_losses_of_a_full_queue_bring_no_parity` | As strict. The old workload has a new test, which still allows no parity |
| `the_time_that_mending_takes_is_bounded...` | It still shows that there is a bound. Dearer groups would let a larger one pass, and a much faster machine can fail it |
| `an_answer_costs_no_more_in_a_crowd` | As strict: a cost that grows with the crowd moves the median as it does the minimum |
| `test_the_stock_haproxy_config...` | Sound. The wait comes before any fault |

## Changed, and not listed by their authors

| test or rig | verdict |
|---|---|
| `test_groups_are_refused_once_the_whole_site_is_put_back` | Stricter: its offsets no longer lie beyond the backup's end, which gave the restore away, and the operator's must outlast a restart |
| The memory bound in `peer/buffer_budget.rs` | Stricter, since it counts parity too |
| `chance_losses_bring_one_check...` | The same figures, which are no longer those that a link starts with |
| The lab's disk | It keeps the same bytes for a power cut to put back |
| The lab's nodes share their code's addresses | No check changes. **It is kinder to figures of CPU,** by a twelfth, which is no gain of the product's |
| The smallest demo | Half the relays and a quarter of the load, [since it fell behind](../roofline.md#the-demo-on-two-cores). No test plays it |
| The fuzz corpora `parity` and `membership` | Renewed. Their coverage was not compared |

## A check that should have changed

The witness's `Lab::cut_power` tells the judge that accepted messages may go whenever the sender's data folder does. The lab keeps the anchor, so since [the ring](../ring.md) they may not.
The sieges and `shown-not-saved` would miss that loss. `old-disks` would not.
