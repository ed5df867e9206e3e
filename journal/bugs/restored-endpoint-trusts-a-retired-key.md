# An endpoint that was restored whole trusted a key that was retired since

**Found by** reading the stated limits, which called it beyond repair. An independent review then showed it beside an honest neighbour.

**How it showed.** A restored receiver put out a message under the retired key 0.19 s after its start. A neighbour had the newer log, and was a second late.

**Cause.** The machine has exactly the bytes of one that was only switched off, and it admitted the other end before anybody could tell it more.

**Fix.** It [asks all its neighbours first](../asking-at-each-start.md).

**Test.** `an_endpoint_that_is_restored_whole_takes_nothing_under_a_key_that_a_slow_neighbour_knows_to_be_retired` in `crates/scree/tests/plain/withdrawals.rs`,
and the last three tests of `crates/mesh/tests/gossip/main.rs`.

**What remains** is a limit of any system: see [the argument](../membership-lineage.md#what-no-endpoint-can-know), and [the list](../../docs/security.md#after-a-restore).
A change that is refused as a fork now [holds the start](../the-last-nine.md#a-restored-endpoint), and that entry says why the answers stay unsigned.

## Second fix: a copy knows that it is one

"Exactly the bytes" was true of the files' contents, and not of their times of birth. An endpoint that has had its neighbours' word now leaves an empty file beside its log, named after its
own time of birth. If all such files are misnamed, the folders are copies. Silence is then no consent: the endpoint waits for every neighbour, until the operator installs a charter or
publishes at it, or its group's leader vouches. A corrupt neighbour can so hold a restored end, but not a restarted one, and a restore has an operator at hand.

That also covers a neighbour that has moved or lost its link since, which is silent or never brings the log. One that was *added* since is unknown to the endpoint. So a relay with a change
now calls an absent endpoint every second, where it had backed off to 8 s or to its turn, and a copy waits at least 3 s.

| Option | Why not |
|---|---|
| The offline CA's serial in the config | Whoever remembers that step can as well install the newest charter, which already works |
| Hold every copy until a charter is installed | It would close the case in which all neighbours lie, but stop each move and restore that has done nothing wrong |
| Warn while a neighbour has not answered since the start | One dead or corrupt relay would keep the status from 0 for good |

**Tests.** `nor_if_that_neighbour_is_silent_for_longer` was expected to fail, and [now passes](../changed-tests/restored-copies.md). `a_restored_endpoint_goes_on_without_a_dead_neighbour_at_the_operators_word_and_then_for_good`,
and in the gossip's simulation `a_restored_endpoint_waits_for_the_last_neighbour_however_long` and `and_for_the_call_of_one_that_it_has_gained_since`.

**Cost.** The first start on copied folders takes 3 s more, and one command if a neighbour is down. An absent endpoint's address gets one call a second from each neighbour.

**What remains.** A snapshot of the disk keeps the times of birth: `nor_if_it_boots_from_a_snapshot_and_that_neighbour_is_silent_for_longer` is expected to fail. And if all old neighbours lie, a new one's call is late
if it hangs in a firewall that drops it, or if the outage was shorter than that relay's round of turns, 2 s for each of its links.

**A backup that was put back in place** passed for the original, as an independent test of that fix found. `rsync --delete` left the empty file alone, while the log beside it went back. The file is now made anew at each change,
so an earlier backup has to make its own again (`nor_if_its_backup_is_put_back_in_place`). A backup from 0.6.0 has no such file, and still passes. To take it for a copy would make the first start of each upgrade wait for every neighbour.

## Third fix: the machine remembers

An endpoint now [leaves its serial in `/dev/shm`](../restart-as-a-pause.md). A start under a lower one counts as a copy, so a volume that is rolled back past a change is noticed, unless the machine was rebooted.
`nor_if_it_comes_from_a_snapshot_meanwhile` was expected to fail, and now passes. A snapshot of a whole virtual machine's disk needs a reboot, so the usual case stays open.
