# Q60: the status was seldom 0 while convictions went on

**Found by** the soak of 0.6.0.

## How it showed

`evidence_uncopied` showed for 1,515 s of 1,800, and the runbooks wait for a status of 0.

## Cause

A case takes up to 5 s to cross and be confirmed. It was listed at once, so under attack some listed case was nearly always on its way.

## Fix

The leading sender lists a case once it has crossed, or after 15 s, or at once if there is no session (`case_listing.rs`). So a status of 0 still says that the receiver has
all listed evidence, which merely delaying the warning would have broken. `scree drain` also waits for the cases that are not listed yet.

## Test

`test_a_conviction_is_no_finding_and_is_listed_only_once_the_receiver_has_it` in `tests/test_evidence.py`, and the test in `case_listing.rs`.

## Cost

`/exclusions` shows a case some seconds later. The term begins at once, the log names the case, and its evidence can be fetched. A group's followers list it without that wait.
