# Python built a request that the sender refuses

- **Found by** an independent test of the clients.
- **How it showed.** A producer with many short messages and some attributes ended.
- **Cause.** Its requests could have more than 65,536 messages.
- **Fix.** They are limited to that.
- **Test.** Only the original case.
- **Cost.** None.
