# A shared read went on beside the holder of a lease

- **Found by** reading the code.
- **How it showed.** A read under the name began while the lease had lapsed. The holder renewed, and both got the messages.
- **Cause.** Only a grant ended such reads.
- **Fix.** So does a renewal.
- **Test.** `test_a_shared_read_ends_when_a_lapsed_lease_is_renewed` in `tests/test_pipelines.py`.
- **Cost.** None.
