# T1: a test of the lab's disk failed once in 55 runs

**Found by** the review of 96a3072.

**How it showed.** `zeros_come_back_only_where_they_were_the_last_thing_synced` once lacked one of the four states that power cuts can leave.

**Cause.** It drew 200 cuts without a seed, and needs a state of chance 1 in 18. That misses once in 100,000 runs, so the one failure was either very bad luck or has a cause that
was not found. Nothing else in it depends on time or on other tests.

**Fix.** A cut takes all its draws from the generator that it is given, and the tests seed that. They make as many cuts and demand the same states.

**Test.** The four tests in `testing/lab/src/disk/mod.rs`. If one fails again, chance is ruled out.

**Cost.** None.
