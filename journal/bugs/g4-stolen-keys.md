# G4: a gang with the keys of healed relays holds the only honest path at next to nothing (open)

## How it showed

Among 60 relays, the only honest path comes about when its ten relays are healed. The gang has kept their keys. After the warm-up 5% of the path is saved, with a gap of 47 s (simulated).
One healed relay on the path no longer does that ([G1](g1-unjudged-guarantee.md)).

## Cause

A timeout's MACs are under the relay's long-term key. So a corrupt relay upstream can have any link behind a healed one closed, and the guarantee's strikes fall on the honest path.

## Fix

None yet, and none was built. New keys for the healed relays end it.

Keys for each life, vouched for hop by hop, would not do: the first corrupt relay can vouch for keys of its own making, afresh for each prefix of a path. Only the neighbours know who is true, by the address.
So the mend is a last resort that picks no paths: each relay passes the sender's signed packets, in order, to every neighbour that lacks them.

## Test

`a_path_of_healed_relays_is_used_although_the_gang_has_their_keys` in `sim/tests/progress/gangs.rs` is expected to fail. It saves 1%.

## Cost

None so far.
