# A retired endpoint drew clients away

- **Found by** an independent test of the keys and the operator's tools.
- **How it showed.** Clients with both addresses left the healthy successor for good.
- **Cause.** Every single endpoint claimed the lead. The Rust client could also forget a leader's claim while it dialled.
- **Fix.** One that the other end has not admitted says `UNKNOWN`, and is only a last resort.
- **Test.** `tests/test_obstacles.py::test_clients_prefer_the_endpoint_that_is_admitted`
- **Cost.** Earlier clients with a list of addresses wait until one is admitted.
