# A member that was restored from before a growth blamed the mesh

**Found by** an independent test of access and keys.

**How it showed.** It had the change within a second, stayed out of its group, and reported `no_path`. One line of its log said that it needed a restart.

**Cause.** A single end joins its group only at a start, and no finding knew of that.

**Fix.** Its first finding is `restart_needed`, unless it had caught up before the change, as in a planned growth.

**Test.** `a_machine_that_is_restored_from_before_the_growth_asks_for_its_restart` in `crates/scree/tests/plain/procedures/growth.rs`, which also follows the advice.
