# The budgets for clients added up to more than an endpoint's memory

- **Found by** reading the documents.
- **How it showed.** Only as a sum: 1,568 MiB for gRPC and 576 for Kafka, beside a window of 256.
- **Cause.** Kafka's budget was added later, on top.
- **Fix.** What Kafka's clients hold is paid for out of the budget for connections too. The sum is 1,568 MiB.
- **Test.** `kafkas_clients_and_the_others_share_one_budget` in `service/budget.rs`.
- **Cost.** A crowd of either kind leaves less for the other.

## Two more cases

Both tests are in `service/budget.rs`. They show the accounts alone, and neither case was played on real processes. The first is open.

- **Names are in no budget.** Four million took a sender to [1,710 MiB](../siblings-stream.md), so clients that exhaust their budgets beside them could take it past 3 GB. Each name now takes 430 bytes of the clients' budget, once a second, so that new connections are refused first (`clients_make_way_for_names`).
  That holds the sum up to 2.5 million. Beyond them it does not, since 256 MiB must stay for anybody to connect: the most names come to 2.7 GB, where they came to 3.8. `the_budgets_leave_room_for_the_most_names` is still expected to fail.
  A name has 64 bytes in memory and 53 on disk. The rest are copies for checkpoints, and those would have to go.
- **A crowd of gRPC clients could starve Kafka clients that are served already.** That is new with this fix, and was a lead of an independent test of the core. Connections leave 128 MiB, but some 3,200 calls on top of them
  take that too. Each Kafka request needs new room, so those now have 48 MiB of their own to fall back on. The test is `a_crowd_of_calls_leaves_room_for_kafkas_clients_that_are_served_already`.
