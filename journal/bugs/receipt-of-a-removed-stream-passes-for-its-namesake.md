# A removed stream's receipt passed for its namesake

**Found by** an independent test of the keys.

**How it showed.** `scree receipt verify --config` gave position 50 for a stream that had been added again and was empty.

**Cause.** It compared only the name.

**Fix.** With the endpoint's config it compares the declared id. Without one nothing tells the two apart, and it says so.

**Test.** `the_receipt_of_a_removed_stream_does_not_pass_for_one_that_has_its_name` in `several_streams/commands.rs`.

**Cost.** None.
