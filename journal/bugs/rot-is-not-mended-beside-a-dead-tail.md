# Rot is not mended beside a member that has missed an election

**Found by** the model of restores. **Open.** It has not been shown on the product.

## How it showed

One member of three was down with an entry that the others replaced. They accepted more, and then each rotted in another place as the site lost power.
The first member wins the cold election. The accepted messages are named and set aside, though each has an intact copy.

## Cause

A voter is ranked by what precedes its damage, and its stranded entries do not follow that candidate's end.

## Fix

None was tried. The damaged members would have to mend each other before they vote.

## Test

`rot_is_mended_beside_a_member_that_has_missed_an_election` in `crates/group/tests/model`, which is expected to fail.

## Cost

Producers must resend those messages.
