# A viewer's roll call could hide an objection to a change

**Found by** an independent reading of the code.

**Cause.** A later roll call takes the place of the one by which `scree publish` asks who still uses a key. That does no harm if it names the same members, but above 1,024 nodes only the first of a round did. A running endpoint could so be shut out without `--force`.

**Fix.** Each roll call of a round names the members of both ends.

**Test.** `every_roll_call_of_a_large_mesh_names_the_ends` in `crates/node/src/census.rs`. It was not shown on real processes.
