# A Kafka endpoint could not restart after a published growth

**Found by** an independent test of the upkeep.

**How it showed.** Three members confirmed a growth to five, and then none of them would start, since `brokers` listed only
three.

**Cause.** The start checked a setting against the published membership, which changes without it.

**Fix.** A member starts if it is itself listed. The warning `brokers_missing` appears as soon as the growth is published,
and the guide has the step.

**Test.** `a_growth_that_the_brokers_lack_is_reported_and_bars_no_restart`, in `crates/scree/tests/plain/groups.rs`.
