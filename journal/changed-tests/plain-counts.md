# Tests of plain counts

The tests in `crates/scree/tests/plain` that ask for a name's counts or positions without a bookmark now set `allow_plain_counts`, as the lab and the witness do. Their steps and demands are the same.
[The default](../bugs/plain-counts-pass-for-the-callers-own.md) has a test of its own, and the expected failure beside it now passes.
