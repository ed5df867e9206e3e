# A fork that 0.4.0 had signed brought a withdrawn key back

**Found by** a reading of the code.

## How it showed

The program of 0.4.0 signed a new sender. Its offline CA was restored, signed two changes, and was restated by either version
without `--published`. An upgraded receiver took that log, with the old sender's key.

## Cause

Issues of format 4 have no digest, and `Lineage::has` takes them to lie in one line.

## Fix

Where an endpoint's last issue has no digest, and the next log's chain does not lead back to it, `KeyRecord` compares the keys. No key
may return that the charter or log had dropped. An issue that lists withdrawals must also list each present key that it displaces.
One that does so has known of that key, and is believed. So `restate --published` always leads out of a refusal.

## Test

`a_fork_of_issues_without_digests_brings_no_key_back` in `crates/node/tests/offline_ca.rs`.

## A regression of that fix

**Found by** an independent test of the operator's tools. A re-key of 0.4.0 was undone with `--restore-keys` after the upgrade, and
the endpoints got the charters by hand. Neither started. An `undo` retires no key, so that a change can be signed again. So its
lineage did not list the displaced key, and looked like a fork's.

The roster now keeps such keys in `undone_keys`. Every signed lineage lists them as withdrawn, but the offline CA may enrol them again.
A key that was only ever a next key is left out: a fork could undo that one without knowing that its forerunner had been retired.
The tests are `an_undo_of_a_new_key_without_a_digest_is_no_fork_and_can_be_signed_again` and
`a_fork_that_undoes_a_next_key_does_not_bring_back_the_one_before`.

If 0.4.0 had signed the `undo` too, the upgrade alone stopped the endpoints. Such a charter has the same bytes as a fork's. An endpoint
now keeps a charter without a digest if its notes show that it has run under that serial. So a fork that 0.4.0 had already taken also
outlasts the upgrade. The test is `an_endpoint_goes_on_under_an_undo_without_a_digest_only_if_it_has_run_under_it`.

Any further charter by hand was still taken for a fork's, until that `undo` was published. The offline CA now reads from its own log which
enrolments 0.4.0 has taken back, and lists each as withdrawn, by its key and its serial. Listing the key alone would let a backup from after the `undo`
pass for one that knew of a second enrolment of that key. `a_charter_can_follow_an_unpublished_undo_without_a_digest` was expected to fail, and now passes.
`a_fork_from_after_an_undo_without_a_digest_does_not_undo_the_same_key_again` guards the other side.

## Cost

While an endpoint's charter or log ends with an issue of 0.4.0, a key that 0.4.0 has restored or that was edited into the roster must be
published in the same volume, or follow a `restate --published`. An endpoint that is newly given such a charter by hand, beside an older
log, does not start until it is given the offline CA's log or a restated charter. The same holds for later charters, if 0.4.0 has begun a
new volume since its `undo`, because the log then no longer shows it.

## What that left open

Such a fork can still bring back a link or a removed relay. If 0.4.0 signs all of it, it can also bring back a key that the endpoint's
charter and log never had. A sound offline CA could have signed the same bytes, so no endpoint can tell. Nor is there anything to
compare once a stopped endpoint's charter has been overwritten, if its log lacks the key.
`a_fork_of_issues_without_digests_brings_no_relay_back` is expected to fail.

So is `a_charter_can_follow_an_unpublished_undo_and_restate_without_digests`, for the stop under Cost. The rosters in `history` still show such an `undo`,
but reading it from them was not built. A backup that is copied over the folder leaves the other line's rosters there, and without digests nothing tells them apart.
A fork would then pass for having undone a key that it never knew, which turns a stop into a revived key.

## Second fix: refuse, and stop comparing keys

`KeyRecord` and its list of undone enrolments are deleted. "A sound offline CA could have signed the same bytes" was true only of what it signed then. It now lists the hash of each
log and charter without a digest that it holds, or that `restate --published` has given it. An endpoint whose last issue has no digest takes only what names that, or a log whose chain leads back to it.
The names go among the withdrawn keys, so no format changes, and every later issue inherits them. Both tests that were expected to fail now pass, one of them with refusals: see [the changed tests](../changed-tests/membership-and-evidence.md).

We tried to let the unpublished `undo` and `restate` through without a remedy. Skipping the merge of a log that matches a kept roster would trust the leftovers described above.
Noting the name at the endpoint would bar it for good once its old charter is overwritten, since nobody could bring those bytes. So that case is refused too, and publishing mends it.

**Cost.** What 0.4.0 or 0.5.0 signs by hand or restates, after a change of 0.4.0, is refused by an upgraded endpoint until it is published in the same volume or restated with `--published`.
A key that such an unpublished `undo` has restored must then be replaced.

**What remains.** A fork that an endpoint had taken before its upgrade stays. A stopped endpoint whose charter of 0.4.0 is overwritten without `scree install` has only its log to compare.
And `restate --published` vouches for a file that is older than all 21 kept rosters without merging it.
The last two have since been [mended](../the-last-nine.md#forks-of-040).

## A warning for what is left

An endpoint now reports `membership_unproven` for as long as its newest issue has no digest, unless that is the founding one. The test is
`an_endpoint_warns_of_a_charter_without_a_digest_until_that_is_restated`. That is no fix, and `an_upgrade_ends_a_fork_that_the_endpoint_had_taken` is still expected to fail.

We weighed holding the mesh only where the charter displaces a key that the log has. A sound re-key by hand has those bytes too, so an upgrade would stop that site until somebody had fetched the root key. And the forks that leave no trace would stay.

**Cost.** The playbook's upgrade waits for a good status, so such a site must restate and publish first.
