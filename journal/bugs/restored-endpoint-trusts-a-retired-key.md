# An endpoint that was restored whole trusted a key that was retired since

**Found by** reading the stated limits, which called it beyond repair. An independent review then showed it beside an honest neighbour.

**How it showed.** A restored receiver put out a message under the retired key 0.19 s after its start. A neighbour had the newer log, and was a second late.

**Cause.** The machine has exactly the bytes of one that was only switched off, and it admitted the other end before anybody could tell it more.

**Fix.** It [asks all its neighbours first](../asking-at-each-start.md).

**Test.** `an_endpoint_that_is_restored_whole_takes_nothing_under_a_key_that_a_slow_neighbour_knows_to_be_retired` in `crates/scree/tests/plain/withdrawals.rs`,
and the last three tests of `crates/mesh/tests/gossip/main.rs`.

**What remains** is a limit of any system: see [the argument](../membership-lineage.md#what-no-endpoint-can-know), and [the list](../../docs/security.md#after-a-restore).
A change that is refused as a fork now [holds the start](../the-last-nine.md#a-restored-endpoint), and that entry says why the answers stay unsigned.
