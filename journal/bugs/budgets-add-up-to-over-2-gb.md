# The budgets for clients added up to more than an endpoint's memory

- **Found by** reading the documents.
- **How it showed.** Only as a sum: 1,568 MiB for gRPC and 576 for Kafka, beside a window of 256.
- **Cause.** Kafka's budget was added later, on top.
- **Fix.** What Kafka's clients hold is paid for out of the budget for connections too. The sum is 1,568 MiB.
- **Test.** `kafkas_clients_and_the_others_share_one_budget` in `service/budget.rs`.
- **Cost.** A crowd of either kind leaves less for the other.
